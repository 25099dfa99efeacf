# On exFAT through FUSE, a save in the instant before a delivery's rename is lost

Area: writes. State: open.

## Found by

A reading of the code, when [the longer window](retake-on-exfat-loses-a-save.md) was mended.

## How it showed

The owner creates a file between two system calls of the receiver's: the one that finds the name free, and the rename. The delivery replaces it, and `put` exits 0. It has shown only with `strace` holding that instant.

## Cause

Such a disk has neither `RENAME_NOREPLACE` nor hard links.

## Fix

Those are the only calls that give a finished file a name without replacing another. Writing the delivery in place would show readers a part.

A prototype on exFAT through FUSE created the name first with `O_EXCL`, held that file open across the rename, and then read it back:

| The owner's save | Result |
|---|---|
| Written in place before the rename | Found in the held file |
| Renamed into place before it | Lost |
| Opened before it, and written after the reading | Lost |

A crash would also leave an empty file under the name. So it was not built, and there is no fix but to refuse the disk.

## Test

`scripts/known-bugs/writes/save-at-a-plain-rename-is-lost.py` is expected to fail.
