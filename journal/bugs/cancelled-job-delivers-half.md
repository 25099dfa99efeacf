# A cancelled job replaced a whole take with four frames

Area: mount. State: fixed.

## Found by

An independent tester of what release 0.6 assumes about other software.

## How it showed

A scheduler sent SIGTERM. The renderer stopped tidily with 0, and so did `run`.

## Cause

`run` forgot the signals that it had passed on.

## Fix

A run that was asked to stop keeps its output, and exits with 128 plus the signal. See [the rule](../a-job-that-ended-by-itself.md).

## Test

`a_job_that_was_asked_to_stop_keeps_its_output_privately_and_a_warned_one_delivers` in `tests/cli/run_output.rs`.
