# `diff` confirms a tag that the holder may not see

Area: access. State: open.

## Found by

An independent tester of editing, on release 0.8.

## How it shows

A vendor follows only `plates`. The owner publishes a version that changes only `bids`, and tags it. The vendor's `log` rightly hides both. But `diff show TAG` exits with 0 and gives that version's number, date and hash, and exits with 3 for a tag that does not exist. A holder is to see only the versions that changed its paths, and their tags.

## Cause

From reading release 0.8. `Past::choose` in `crates/ledger/src/views/history.rs` checks the grant's time, and not its paths.

## Fix

None has been tried yet. The rule that a fix must keep:

> A holder learns nothing of a tag beyond its own paths.

## Test

`scripts/known-bugs/history/diff-confirms-a-hidden-tag.py` is expected to fail.
