# An owner published another owner's modes and times

Area: publishing. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

Bob published a copy that had lost its modes. Ann shared her intact folder with `--allow-revert`, and the version still had his modes and times.

## Cause

Her mirror had recorded Bob's version with her files' stamps. A file with a known stamp kept the whole recorded entry.

## Fix

Only the hash is reused. Times and modes come from the disk. The recorded holes stay while all else is equal, so that an unchanged folder gives the same version.

## Test

`reverts::modes_and_empty_folders_are_work_too` in `tests/cli`.
