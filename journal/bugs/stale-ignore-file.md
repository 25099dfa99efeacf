# A stale or absent ignore file changes the share's excludes

Area: publishing. State: fixed.

## Found by

An independent tester of publishing, in release 0.6.

## How it shows

A folder that was behind at `.countdownignore` deleted a movie that another owner had let in. A job that never had the file ended all its patterns with `--allow-exposure`, or was refused for a file that it listed.

## Cause

The folder's text always counted as new, and a missing file as emptied.

## Fix

The text counts only if it differs from the record. [The design](../no-way-round-the-rule.md) has the options.

## Test

In `tests/cli`: `excludes::an_outdated_ignore_file_deletes_nothing_and_exposes_nothing` and `a_job_obeys_an_ignore_file_that_it_never_had_and_cannot_end_it`.
