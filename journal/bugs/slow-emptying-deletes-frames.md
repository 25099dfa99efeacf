# Slow emptying deletes frames

Area: publishing. State: fixed.

## Found by

An independent tester of the known bugs of release 0.6.

## How it showed

Under a watch, an emptying that stalls for 5 s deletes the first frames from the share.

## Cause

The same, and a wait of 5 s. This comes from reading the code.

## Fix

The watch of a job's folder names a mirrored file's deletion, and leaves it to a plain `share`. [The rule](../emptied-by-harm.md) has the options.

## Test

`a_jobs_watch_leaves_deletions_to_a_plain_share_however_slowly_its_folder_is_emptied` in `tests/cli/job_folders.rs`.
