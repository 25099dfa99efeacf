# A power cut took back a mode

Area: get. State: fixed.

## Found by

An independent tester of copies and mounts.

## How it showed

On btrfs a file lost the executable bit that a successful `get` had given it.

## Cause

The file was not synced after its attributes were set.

## Fix

It is. A tester of the operator's tools then found the same in a mirror's tree, which is mended likewise.

## Test

`copies::disks::a_mode_that_a_kept_file_gets_is_synced` and `a_mode_that_a_file_of_the_tree_gets_is_synced` in `tests/cli`. They see the sync, and cut no power. The finder's script needs btrfs-progs, and was not run again.
