# On exFAT through FUSE, a save in the instant before a delivery's rename is lost

Area: writes. State: open.

## Found by

A reading of the code, when [the longer window](retake-on-exfat-loses-a-save.md) was mended.

## How it showed

The owner creates a file between two system calls of the receiver's: the one that finds the name free, and the rename. The delivery replaces it, and `put` exits 0. It has shown only with `strace` holding that instant.

## Cause

Such a disk has neither `RENAME_NOREPLACE` nor hard links.

## Fix

Those are the only calls that give a finished file a name without replacing another. Creating the name first with `O_EXCL` does not help, as the save then goes into that file. Writing the delivery in place would show readers a part. So there is no fix but to refuse the disk.

## Test

`scripts/known-bugs/writes/save-at-a-plain-rename-is-lost.py` is expected to fail.
