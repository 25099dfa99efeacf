# A disk that was full for a moment stopped a recovery for good

Area: grantors. State: fixed.

## Found by

The simulation, in seeds 309, 659, 1307 and 1766, and in seed 4454 once a change to the link had moved its timing.

## How it showed

A group had no leader, some members were recovering, and one had a full disk for a moment. It ran on, and the others waited for ever to hear from it.

## Cause

A member stores the starts that others announce. If such a write failed, its store stayed failed, and it answered nobody who asked it to store one. It opened the store anew only after an error of its own. But a recovering member that waits writes nothing, and nor does Raft with no leader.

## Fix

The store tells of its first failed write, whoever asked for it, and the grantor waits for that in every phase. This replaces three separate checks.

A first fix checked the store in every round of a recovery, which left out the trusted members. Our first guess, that a trusted member turned a stranger away, was wrong.

## Test

`a_disk_that_was_full_while_nobody_led_holds_up_no_recovery` in `crates/grantor/tests/group/recovery.rs`.
