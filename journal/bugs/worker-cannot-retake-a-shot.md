# A job's folder that was used again could not redo another job's shot

Area: publishing. State: fixed.

**The fix below was replaced by [a folder's record](../a-folders-record.md), and its tests were rewritten.**

## Found by

An independent tester of the last mends.

## How it showed

Two jobs of a sole owner each published a shot from a folder of their own. The first folder then shared a retake of the second's shot, and exited 2. A new folder was allowed the same.

## Cause

A folder's base began as a copy of the device's. So the first folder counted as having seen that the shot did not exist, though that path was never read from it.

## Fix

At a path that was never read from it, a job's folder may replace the device's own file with [a later one](../bases.md#a-jobs-work). That is less than a new folder may do.
It is still refused a shot that it has itself published, once jobs for other paths have come between. Two folders have then changed one file, just as if a main folder that began with `--path` had.

## Test

`job_folders::a_jobs_folder_may_redo_a_shot_that_it_never_had_but_only_with_a_later_file` in `tests/cli`. `random_show::sole_owner` no longer excuses the refusal.
