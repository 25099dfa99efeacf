# `status` shows two leaders after a leader's disk hangs

Area: grantors. State: fixed.

## Found by

An independent tester of the fixes to restores and grantors.

## How it showed

The leader's disk hangs, and it hands over. `status` then shows both it and its successor as `leader` until the disk wakes. Reads and commands go on.

In release 0.6 too: no.

## Cause

A grantor took its role from Raft's metrics, which did not change while the disk hung. Raft probably waits to store its next vote.

## Fix

A grantor that has handed over in its present term reports itself as a follower of the leader whose beacons it hears. It takes no entry in that term anyway. Its metric `is_leader` comes from the same report, which a mend in `status` alone would have missed.

## Test

One more assertion in `a_leader_whose_disk_hangs_gives_way_before_that_holds_up_a_commit`, in `crates/grantor/tests/group/trouble.rs`.
