# Single jobs of a farm wait 300 to 800 ms while its mirrors are cold

Area: reading. State: open.

## Found by

The simulated farm, when [its load was put back](../limits-put-back.md#the-farm).

## How it showed

Twelve jobs start together at 1,000 reads a second each, behind empty on-demand mirrors. In the first 2.5 s single jobs have spells of 300 to 800 ms, while the others have none.

## Cause

Not traced. The lead is that one slow miss keeps a job's folders to one home, and so to 20 units.

## Fix

None has been tried. Other work has made it rarer, and which was not traced. Seeds 1 to 4 now have 0.01, 0.05, 0.37 and 0.02% of their reads late, against a limit of 0.1%. Seed 1 had 3.9%. So the test plays all four.

## Test

`fast_jobs_are_in_time_from_their_first_read` in `testing/sim/src/farm.rs` is expected to fail.
`misses_that_wait_for_units_do_not_keep_a_fast_job_to_one_home` counts from 2 s on, so a change that gives its seed a late spell makes it fail too.
