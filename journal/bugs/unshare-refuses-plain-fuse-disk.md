# `unshare` does not count a true copy on some FUSE disks

Area: pruning. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

The shared folder is a real copy behind plain `bindfs`, and has a file that was simply written. `unshare` exits 2, and needs `--last-copy`.

## Cause

Such a file has equal times of writing and of change. So has every file on [a view that makes the second up](unshare-counts-own-mount.md), which may show only a mirror's files.

## Fix

The mount table names the folder behind a `bindfs` mount. If the file there has the same inode number, size and time, that file is judged in place of the view. So a true folder counts, and a mirror's tree does not, however the mount disguises it.

A mount that names no one local folder, as sshfs and mergerfs do, is refused as before.

## A wrong conclusion

We first held that there was no fix, and had overlooked the source. The two give the same answer to every question about that file, and a wrong guess deletes the last copy. The refusal says which kind of mount it fears.

That was tried with two mounts of `bindfs`: one of the true folder, and one of a mirror's tree with `--ctime-from-mtime --hide-hard-links`. The file had the same size, links, mode, owner and times on both, and the mounts had the same type and options. Only the inode numbers differed, and a view may make those up.

## Tried and dropped

These were weighed, and not built. Trusting a mount once any of its files has unequal times fails for one that joins a local disk and a view. Trusting by the mount's type fails for `bindfs`, which can do either. A mirror could change a file's time and see whether the copy follows, but a view may cache for any length of time.

## Test

`unshare_judges_a_bindfs_mount_by_the_folder_behind_it` in `tests/cli/pruning/last_copies.rs`.
