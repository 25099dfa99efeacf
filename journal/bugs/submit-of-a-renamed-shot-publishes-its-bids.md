# `submit` of a renamed shot publishes what was excluded in it

Area: writes. State: open.

## Found by

An independent tester of the fixes to editing, pruning and mirrors, after release 0.8.

## How it shows

`/a/bids/` is excluded, and an artist keeps a bid there in her copy. She renames `a`, and submits. `share` refuses the same rename, but `submit` publishes the bid.

## Cause

From reading. `escaping_by_rename` is skipped for deliveries (`crates/publisher/src/links.rs`), and `submit` has no such check. It is what [the fix for `share`](renamed-shot-publishes-its-bids.md) left.

## Fix

None has been tried yet. The rule that a fix must keep:

> What was withheld stays so when a folder above it is renamed, for every publisher.

## Test

`scripts/known-bugs/writes/submit-of-a-renamed-shot-publishes-its-bids.py` is expected to fail.
