# Open file fails before share

Area: mount. State: fixed.

## Found by

An independent tester of the known bugs of release 0.6.

## How it showed

An open file on a mount gives EIO once its owner has renamed it, and has yet to share.

## Cause

The publisher searches only in a new version. This comes from reading the code.

## Fix

If a folder above the file has gone, the publisher tries the rest of the path under up to 1,000 names beside it. Only the same inode with the same times counts, and the bytes are verified as ever. A file that was itself renamed, or a folder that was moved elsewhere, is found only after the next `share`.

## Test

`a_shot_is_served_between_its_renaming_and_the_next_share` in `tests/cli/job_folders.rs`.
