# One bad byte in the leader's snapshot kept an emptied member out

Area: grantors. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

The member started over 15 times a second, and the leader logged nothing.

## Cause

Only the receiver checked the snapshot, and it always asked the leader.

## Fix

The sender checks what it reads. If the snapshot or an entry that a recovering member asks for is bad, it logs that, writes a new snapshot from memory and drops the log before it.

## Test

`a_leader_whose_snapshot_or_log_has_rotted_still_brings_an_empty_member_back` in `crates/grantor/tests/group/trouble.rs`.
