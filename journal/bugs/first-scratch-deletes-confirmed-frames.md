# First scratch deletes confirmed frames

Area: publishing. State: fixed.

## Found by

An independent tester of the fixes to publishing. Those fixes brought it.

## How it showed

A scratch folder began the share with a plain `share`. It is emptied and refilled, and `share --path --wait` deletes the first task's mirrored frames. It names them and exits 0.

## Cause

`review_losses`: `!is_a_jobs && self.is_in_step` is never emptied. This comes from reading the code.

## Fix

Any folder with no untouched file counts as emptied, and what a mirror holds stays. [The rule](../emptied-by-harm.md) has the options.

## Test

`a_scratch_folder_that_began_the_share_deletes_no_mirrored_frame_until_it_is_told_to` in `tests/cli/job_folders.rs`.
