# An emptied scratch folder deleted the last task's frames

Area: publishing. State: fixed.

## Found by

[A trial of the rule of publishing](../trying-publishing.md), before its release.

## How it showed

After `rm -r *` the next task published its frames with `--path`. The earlier ones were deleted, with exit 0.

## Cause

The record outlasts `rm -r *`, so the earlier frames counted as deletions.

## Fix

A folder that was never shared whole deletes nothing in a path where it has new work and has lost more files than it has kept.

## Test

`job_folders::so_do_tasks_in_a_scratch_folder_that_is_only_emptied` in `tests/cli`.
