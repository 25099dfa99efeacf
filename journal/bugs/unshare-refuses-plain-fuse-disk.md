# `unshare` does not count a true copy on some FUSE disks

Area: pruning. State: open.

## Found by

An independent tester of the operator's tools.

## How it showed

The shared folder is a real copy behind plain `bindfs`, and has a file that was simply written. `unshare` exits 2, and needs `--last-copy`.

## Cause

Such a file has equal times of writing and of change. So has every file on [a view that makes the second up](unshare-counts-own-mount.md), which may show only a mirror's files.

## Fix

None. The two give the same answer to every question about that file, and a wrong guess deletes the last copy. The refusal says which kind of mount it fears.

That was tried with two mounts of `bindfs`: one of the true folder, and one of a mirror's tree with `--ctime-from-mtime --hide-hard-links`. The file had the same size, links, mode, owner and times on both, and the mounts had the same type and options. Only the inode numbers differed, and a view may make those up.

## Tried and dropped

These were weighed, and not built. Trusting a mount once any of its files has unequal times fails for one that joins a local disk and a view. Trusting by the mount's type fails for `bindfs`, which can do either. A mirror could change a file's time and see whether the copy follows, but a view may cache for any length of time.

## Test

`scripts/known-bugs/sharing/unshare-refuses-plain-fuse-disk.py`, an expected failure.
