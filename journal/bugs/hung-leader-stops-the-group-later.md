# Hung leader stops the group later

Area: grantors. State: fixed.

## Found by

An independent tester of the core.

## How it showed

The leader's disk hangs, and `status` says so. It stays in office. After 16 MiB more of log nothing commits until an election, and steady reads are refused.

## Cause

The followers commit without the leader's disk, until 16 MiB are unwritten and its store takes no more. It gave way only after a further 5 s with no commit.

## Fix

A leader hands over if its disk lacks an entry that the others committed 2 s ago. That comes 2 to 4 s into a hang, while its Raft still works.
The 5 s after which `status` reports a hang was no good as a trigger: it also fires when all disks are slow, where an election only costs time. A leader that logs 16 MiB within those first seconds still stalls the group as before.

## Test

`a_leader_whose_disk_hangs_gives_way_before_that_holds_up_a_commit` and `a_leader_stays_if_the_other_disks_are_as_slow_as_its_own` in `crates/grantor/tests/group/trouble.rs`.
