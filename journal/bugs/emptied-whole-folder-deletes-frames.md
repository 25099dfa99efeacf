# Emptied whole folder deletes frames

Area: publishing. State: fixed.

## Found by

An independent tester of the known bugs of release 0.6.

## How it showed

A scratch folder that was once shared whole is emptied and used again. The last task's frames leave the share, with exit 0.

## Cause

`is_emptied` guesses. This comes from reading the code.

## Fix

Any folder with no untouched file counts as emptied. A whole `share` publishes the new work, keeps what a mirror holds, and exits with 2. [The rule](../emptied-by-harm.md) has the options.

## Test

`a_scratch_folder_that_began_the_share_deletes_no_mirrored_frame_until_it_is_told_to` in `tests/cli/job_folders.rs`.
