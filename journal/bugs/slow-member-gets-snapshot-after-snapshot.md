# A very slow grantor is sent one snapshot after another

Area: grantors. State: fixed.

The other two grantors go on working, but the group has no member to spare meanwhile.

## Found by

The first form of the test of a slow copy, which still failed after [the log was kept for a snapshot that is being sent](../old-grantors.md#options-that-lost).
That test was then changed, in 7481f891, to a disk twice as quick and a ledger three times as large. Both forms now run.

## How it shows

A group has 40,000 capabilities, logs about 4 MB a second, and takes a snapshot whenever it may. One member is emptied, and each operation of its disk takes 200 ms.
After 60 s on the paused clock, that member had received 8 snapshots, and was at entry 587 of 709. It has not been seen with the default interval between snapshots.

## Cause

The leader keeps its log back to the snapshot before the newest, or to one that it has been sending meanwhile. As we read `compaction.rs`, nothing keeps the log for a member that is still installing a snapshot, or storing what follows it.
So the entries that the member needs next are gone, and it gets a newer snapshot.

## Fix

Before it drops entries, a grantor asks the others how far their logs go. See [members that fall behind](../members-that-fall-behind.md).

## Test

`a_member_with_a_very_slow_disk_catches_up_under_load` in `crates/grantor/tests/group/comeback.rs` was the expected failure, and passes unchanged.
