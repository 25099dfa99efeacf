# The advice after a rebuild deletes other folders' frames

Area: publishing. State: fixed.

## Found by

An independent tester of the fixes to publishing and deliveries. It came with [the rule by harm](../emptied-by-harm.md), and no release has it.

## How it showed

After a rebuild, `share` named one old file and said to add `--delete-unseen`. Doing so also deleted every frame that jobs had published.

## Cause

The message of `require_no_doubtful_losses` left out the `--path` that limits the option.

## Fix

It advises `--delete-unseen` with the file's `--path`, as the note for a job does.

## Test

`the_advice_after_a_rebuild_deletes_no_frame_of_a_job` in `tests/cli/job_folders.rs`.
