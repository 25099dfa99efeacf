# A power cut took back a mode

## Found by

An independent tester of copies and mounts.

## How it showed

On btrfs a file lost the executable bit that a successful `get` had given it.

## Cause

The file was not synced after its attributes were set.

## Fix

It is.

## Test

`copies::disks::a_mode_that_a_kept_file_gets_is_synced` in `tests/cli`. It sees the sync, and cuts no power. The finder's script needs btrfs-progs, and was not run again.
