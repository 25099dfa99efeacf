# `run` took another capability's mount for its own

Area: mount. State: fixed.

## Found by

An independent tester of writes.

## How it showed

Its folder was unmounted and mounted anew. `run` delivered work from the other share, exited 0, and unmounted that.

## Cause

It asked whichever mount had the path.

## Fix

It knows its mount by a device number that it keeps in use. See [the rule](../a-job-that-ended-by-itself.md).

## Test

`a_job_whose_folder_has_become_another_mount_fails_and_leaves_that_alone` in `tests/cli/run.rs`.
