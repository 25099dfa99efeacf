# A restarted follower can be elected while it catches up

Area: grantors. State: fixed.

It costs time.

## Found by

Reading the code, after [the same fault of an emptied grantor](emptied-grantor-leads-and-stalls.md) was mended.

## How it shows

A follower misses 20,000 entries and restarts. The leader falls silent while that follower applies them. On the paused clock, the follower was elected at entry 5,767 of 20,008, beside a grantor that had applied them all.
A leader must apply its log before it works. Under 1,000 jobs a second, real followers took 0.7 to 3 s to catch up. The election itself has not been seen on real processes.

## Cause

Grantors take turns to campaign in the order of their keys, and votes compare the stored logs. Neither asks how much has been applied, and a follower stores entries faster than it applies them.

## Fix

Such a grantor campaigns last. If it wins all the same, it passes the lead on. See [members that fall behind](../members-that-fall-behind.md).

## Test

`a_restarted_follower_has_applied_what_it_missed_before_it_can_be_elected` in `crates/grantor/tests/group/comeback.rs` was the expected failure. The test after it has the case of the longer log.
Applying takes no time on a paused clock, so both move the clock by 100 µs whenever the tasks yield.
