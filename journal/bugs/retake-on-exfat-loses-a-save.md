# A retake on exFAT or NFS lost the owner's save

Area: writes. State: fixed.

## Found by

A reading of the code.

## How it showed

An editor had the take open while a retake replaced it, on a disk with no hard links. What it then saved was in neither the folder nor `replaced`.

## Cause

Where two names cannot be exchanged, the receiver copied or linked the old file, and then renamed the new one over it. A save during or after the copy was lost, and so was one that renamed a file there after the link.

## Fix

The old file itself is moved aside, and the new one takes the name only if that is free. The copy is gone.

The cost is that the name is empty for a moment on such a disk. For that long the old file is called `NAME.aside` in `replaced`. After a kill, the next start or `share` finds it by the delivery's note, and puts it back. If its folder has been moved meanwhile, it stays in `replaced`.

[A shorter instant](save-at-a-plain-rename-is-lost.md) remains on some FUSE disks.

## Test

`a_disk_with_no_exchange_and_no_links_keeps_a_save_that_a_retake_overtakes` and the test after it, in `tests/cli/writes/replacing.rs`. `strace` stands in for the disk. NFS was not tried.
