# Every user could read a job's output

Area: mount. State: fixed.

## Found by

An independent tester of a studio with several Unix users.

## How it showed

The temporary folder had the mode 0755, also once it was kept.

## Cause

It was made with the library's default.

## Fix

It is made with 0700. See [the rule](../a-job-that-ended-by-itself.md).

## Test

`a_job_that_was_asked_to_stop_keeps_its_output_privately_and_a_warned_one_delivers` in `tests/cli/run_output.rs`.
