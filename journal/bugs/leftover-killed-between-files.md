# A leftover that was killed between two files had its output delivered

Area: writes. State: fixed.

## Found by

A reading of the code, when the same was mended for a kill amid a file.

## How it showed

A job's command left a renderer running, and a signal ended that after some of its frames. `run` delivered those, and exited 0.

## Cause

A killed process counted only while an output file was open.

## Fix

It also counts if it was seen to write: it had an output file open, or the output changed while it alone ran. To count every killed process would refuse a job that ends its own monitor. One of several leftovers whose writes all fall between two looks was [mended later](second-leftover-hides-a-failed-writer.md).

## Test

`tests/cli/writes/mod.rs`, `a_leftover_that_fails_or_is_killed_fails_the_job_only_if_it_has_written`.
