# A job's ignore file stops the main folder

Area: publishing. State: fixed.

## Found by

An independent tester of publishing. It came with [the three-way rule for the ignore file](../no-way-round-the-rule.md), and was in no release.

## How it shows

After a job with a `.countdownignore` of its own, the unchanged main folder exited with 2, and was told to put back patterns that it still had.

## Cause

The job's text became the share's, and the main folder's counted as a former one.

## Fix

The same as for [the job that hid new work](stale-job-ignore-file-hides-new-work.md).

## Test

In `tests/cli`: `excludes::a_jobs_own_ignore_file_holds_for_that_job_alone`.
