# A used-up ceiling was called unavailable

Area: counts. State: fixed.

## Found by

The journal had it as a known limit. An independent tester of the known limits showed it on the real programs.

## How it showed

A pooled child of 1 had a read waiting at each of two peers, and its dry pool got one more unit. The second read exited 6 after 1.1 s, where 5 was true.

## Cause

Its line stood in the pool's queue, which moves only when the pool has a unit.

## Fix

When a leaf's units come back and leave it exhausted, all its parked lines are told, whichever queue holds them. A ceiling that several leaves share reaches the other leaves' lines at the leader's next tick, within a second.

## Test

`a_line_in_a_pools_queue_hears_at_once_that_its_own_ceiling_is_used_up` in `crates/budget/tests/stories/reasons.rs`.
