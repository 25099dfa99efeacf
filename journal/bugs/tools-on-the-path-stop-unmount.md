# A mount that is on the PATH cannot be unmounted in an outage

Area: mount. State: fixed.

## Found by

Trying the public bug reports of other systems on this one.

## How it showed

A job had put the share's tools on its PATH, and the peer was away. `unmount` exited with 1, and the folder stayed.

## Cause

`umount` was sought on the PATH, and that search ends at EIO.

## Fix

The system's folders are searched first.

## Test

`unmount_runs_no_program_of_the_share_that_is_on_the_path` in `tests/cli/mount.rs`.
