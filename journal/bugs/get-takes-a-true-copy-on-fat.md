# On FAT, `get` takes a user's true copy for its own

Area: get. State: open.

## Found by

A case in the known issues that had no test.

## How it showed

On a disk with no extended attributes, a user puts a file in the place of a fetched one, with the same bytes and time. The share drops that name, and `get --delete` deletes the user's file.

## Cause

Such a disk may number its files anew, so [a mark has only the bytes and the time](get-takes-an-equal-file-on-fat.md).

## Fix

On such a disk `get` now gives each file that it writes the extended attribute `user.countdown.fetched`, and the mark says whether the file has it. That mended the bug on bindfs, also across a remount. Marks of earlier releases hold as before. SMB was not staged.

If a disk is mounted again without its attributes, the copy's files count as found. They stay, and `--adopt` takes them back.

FAT and exFAT have no extended attributes, so there the two files agree in all that the disk keeps. An inode number would need a list of the drivers that keep them: with a wrong entry, a remount would disown the whole copy.

## Test

`a_users_file_with_the_same_bytes_and_time_stays_on_a_fuse_disk_that_takes_tags` in `tests/cli/copies/disks.rs` has the mended part. `scripts/known-bugs/assorted/get-takes-a-true-copy-on-fat.py` is expected to fail.
