# A leftover writer was killed amid its file, and the part was delivered

Area: mount. State: fixed.

## Found by

An independent tester of writes.

## How it showed

`run` exited 0.

## Cause

It dropped the status of each orphan that it reaped.

## Fix

A signal that ends an orphan while an output file is open fails the job. See [the rule](../a-job-that-ended-by-itself.md).

## Test

`a_leftover_writer_that_is_killed_amid_its_file_fails_the_job` in `tests/cli/run_output.rs`.
