# After a restore, `grant --writes` succeeded before any `share`

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

The restore says that no share can be granted yet. `grant --writes` exited 0, and its `put` exited 2.

## Cause

`grant_writes` lacked the check that the other grants have.

## Fix

It has that check. Entries of format 7 keep their results.

## Test

`writes_wait_for_the_first_share_and_an_unshare_ends_their_receiver` in `tests/cli/restore/sharing_again.rs`.
