# A disk that was unmounted during a `share` lost files from the version

Area: publishing. State: fixed.

## Found by

A reading of the scan, while the random show was given a disk that comes and goes.

## How it showed

`share` exited 0, and the version lacked the disk's file that had changed.

## Cause

The scan had seen the mount, so the guard for missing disks passed. What had gone by the time it was listed or hashed counted as deleted.

## Fix

Each mount that the scan met must still be one when the version is finished. That costs one `statx` for each.

## Test

`watching::a_disk_that_leaves_in_the_middle_of_a_share_is_missed` in `tests/cli`.
