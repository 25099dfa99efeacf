# A task's empty marker is taken for the rename of a deleted one

Area: publishing. State: fixed.

## Found by

An independent tester of publishing. No release had it.

## How it shows

The owner deleted an empty `task1.done`. The next task in that scratch folder wrote an empty `task2.done`, and all its frames were refused.

## Cause

Equal bytes under a new name counted as a rename.

## Fix

An empty file never counts as one. Equal markers that have bytes are still refused. Going by dates would mend that too, but would let a withdrawn file return by `cp` and `rm`.

## Test

In `tests/cli`: `job_folders::a_tasks_empty_marker_is_no_rename_of_a_deleted_one`.
