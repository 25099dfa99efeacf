# A hung disk was invisible, and `grantor remove` then stopped the group

Area: grantors. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

With one follower's file system frozen, `status` showed no trouble. Removing the sound follower was allowed, and every command then exited 6.

## Cause

A member counted as working if it answered a report, which needs no write.

## Fix

Only members that have stored the change's first entry count. A grantor that has owed a write for 5 s says so, and fails `/health`.

A peer's `/health` was [mended later](healthy-with-hung-disks.md).

## Test

`a_member_whose_disk_hangs_says_so_and_is_not_counted_on` in `crates/grantor/tests/group/trouble.rs`.
