# A holder can flush a cache by delegating to itself

Area: on-demand. State: fixed.

## Found by

An independent tester of the core.

## How it shows

With a count of 1, a holder delegated, asked, hung up and revoked in a loop. The on-demand mirror fetched all 95 files, and no unit was paid. No byte reached the holder.

## Cause

The bound of 16 unpaid fetches is kept for each capability, and a new one costs nothing.
The bound also starts anew when a count runs out, since [refused misses are waived](refused-misses-are-charged.md). Another tester topped a job up by two at a time, and it caused 267 fetches for 39 units.
Counting those would bring back the wrong charge, which fails honest jobs. Whoever can top a capability up could issue a new one anyway.

## Fix

[An unpaid piece takes no room in the cache](../unpaid-pieces.md), so there is no debt to evade.

## Test

`misses_that_are_given_up_under_ever_new_leaves_take_no_room_in_the_cache` and `a_job_that_keeps_running_out_leaves_in_the_cache_only_what_it_paid_for`, in `tests/cli/on_demand/faults.rs`.
