# Two names shared one file on exFAT

Area: get. State: fixed.

## Found by

An independent tester of copies and mounts.

## How it showed

`get --replace` exited 0, and `Grade.cube` had the bytes of `grade.cube`.

## Cause

A run could overwrite what it had just written under another path.

## Fix

Where two names differ only in case, the folder is probed. If it ignores case, neither is written, and `get` exits 2.

## Test

`copies::disks::two_names_that_such_a_disk_takes_for_one_fail_the_copy` in `tests/cli`. It needs root and a loop device. The finder's script showed it before the fix, and not after.
