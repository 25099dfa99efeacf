# A task that rendered nothing deletes the last task's frames

## Found by

[A trial of the rule of publishing](../trying-publishing.md#an-emptied-scratch-folder), before its release.

## How it shows

A task publishes its frames with `--path`, and its scratch folder is emptied with `rm -r *`. The next task fails before it has rendered anything, but runs the same `share`.
The earlier frames leave the newest version. `share` names them, and exits with 0.

## Cause

The record outlasts `rm -r *`. [The fix for scratch folders](emptied-scratch-deletes-frames.md) spares lost files only where the folder has new work. With none, it looks just like a job that withdraws its frames.

## Not fixed

Delete `.countdown` with the files, or do not run `share` after a task that failed.

## Test

`sharing/emptied-job-deletes-frames` in `scripts/known-bugs` is an expected failure. In its control the second task renders one frame, and the earlier ones stay.
