# On FAT or FUSE, `get` takes a user's true copy for its own

Area: get. State: open.

## Found by

A case in the known issues that had no test.

## How it showed

On a FUSE disk, a user puts a file in the place of a fetched one, with the same bytes and time. The share drops that name, and `get --delete` deletes the user's file.

## Cause

Such a disk may number its files anew, so [a mark has only the bytes and the time](get-takes-an-equal-file-on-fat.md).

## Fix

None. The two files agree in all that every such disk keeps. An inode number, or a time of birth where there is one, would need a list of the drivers that keep them: with a wrong entry, a remount would disown the whole copy. FAT has no extended attributes. SMB was not staged.

An extended attribute on each file that `get` writes landed, and the script passed on bindfs. It was taken back. One `get` on a disk that was mounted without its attributes disowned the copy, also once they were back, so withdrawn files stayed until `--adopt`. `a_copy_knows_its_files_on_a_fuse_disk_that_was_once_mounted_without_extended_attributes` in `tests/cli/copies/disks.rs` has that case.

## Test

`scripts/known-bugs/assorted/get-takes-a-true-copy-on-fat.py` is expected to fail.
