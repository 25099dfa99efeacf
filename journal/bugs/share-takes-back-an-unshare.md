# A slow `share` took back an `unshare`

Area: pruning. State: fixed.

## Found by

Two independent testers.

## How it showed

One owner's `unshare` exited 0 while another's `share` was under way. That then published, with no mirror and exit 0.

## Cause

A publication names the version that it builds on, and an ended share still had its newest.

## Fix

From format 6 on, an ended share has no version to build on. A publication that began before the end is refused with exit code 4, which also ends a watch.

## Tried and dropped

A second look by the command would leave a gap, and a new field would change a command that old logs have. Neither was built.

## Test

`only_a_publisher_that_saw_the_end_of_a_share_takes_that_back` in `crates/ledger/tests/ledger/excludes.rs`, and `a_share_that_began_before_an_unshare_does_not_take_that_back` in `tests/cli/pruning/last_copies.rs`.
