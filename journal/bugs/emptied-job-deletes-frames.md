# A task that rendered nothing deletes the last task's frames

Area: publishing. State: fixed.

## Found by

[A trial of the rule of publishing](../trying-publishing.md#an-emptied-scratch-folder), before its release.

## How it shows

A task publishes its frames with `--path`, and its scratch folder is emptied with `rm -r *`. The next task fails before it has rendered anything, but runs the same `share`.
The earlier frames leave the newest version. `share` names them, and exits with 0.

## Cause

The record outlasts `rm -r *`. [The fix for scratch folders](emptied-scratch-deletes-frames.md) spares lost files only where the folder has new work. With none, it looks just like a job that withdraws its frames.

## Fix

[Being emptied is a fact about the whole folder](../emptied-folders-and-old-copies.md), whether or not it has new work or was once shared whole. A watch with `--path` lets deletions rest first.

## Test

These three in `tests/cli/job_folders.rs` failed before the fix: `a_task_that_rendered_nothing_deletes_no_frames_unless_it_is_told_to`,
`a_scratch_folder_that_was_once_shared_whole_deletes_no_frames_either` and `a_jobs_watch_publishes_a_deletion_but_not_the_emptying_of_its_folder`.
