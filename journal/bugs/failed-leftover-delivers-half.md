# A leftover that failed quickly delivered half a file

Area: mount. State: fixed.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A leftover process wrote half a file and exited with 1 at once. `run` delivered the half, and exited with 0. Release 0.6 had it too.

## Cause

`History` knew only the writers that it had seen at a look, every 250 ms. It judged failures before it compared the files.

## Fix

If the output has changed since the last look, and the failed process was the only leftover then, it counts as the writer. That rule already held for one that still ran.

A writer is [still missed](unseen-failure-delivers-half.md) if it fails before the first look. One beside another leftover was [mended later](second-leftover-hides-a-failed-writer.md).

## Test

`a_leftover_that_writes_and_fails_between_two_looks_fails_the_job` in `src/stragglers.rs`.
