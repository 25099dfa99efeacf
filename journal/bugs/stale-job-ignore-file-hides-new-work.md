# A job's old ignore file hides the owner's new work

Area: publishing. State: fixed.

## Found by

An independent tester of publishing. It came with [the three-way rule for the ignore file](../no-way-round-the-rule.md), and was in no release.

## How it shows

A job's new folder had an old `.countdownignore` with `*.mov`, and ran `share --path`. The owner's `share` then exited with 0, and neither published nor named a new movie.

## Cause

With no record, the job's text counted as an edit and became the share's. The main folder then counted as behind.

## Fix

If the share has a text, a run that leaves the file unread cannot replace it with one that the folder's record knows nothing of. That text keeps back only the job's own files. Refusing the job was rejected, since it is ordinary work.

Two cases are left. A job's text still takes effect in a share that has none. So does an outdated text that is edited in a folder which has recorded it, if it takes no file out at once.

## Test

In `tests/cli`: `excludes::a_jobs_own_ignore_file_holds_for_that_job_alone`.

The same cause let an advised `--allow-exposure` end a pattern that the owner's file still listed. The tester's script for that passes too.
