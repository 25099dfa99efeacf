# A stale folder undid a `chmod +x` and a new empty folder

Area: publishing. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

The stale owner's `share` exited 0. The script was no longer executable, and the folder was gone.

## Cause

The comparison looked only at bytes and links' targets, and took a folder for nothing.

## Fix

It compares the executable bit and folders too. Times still do not count, since many a copy loses them.

## Test

`reverts::modes_and_empty_folders_are_work_too` in `tests/cli`.
