# `share` missed files that had swapped names on an exFAT disk

## Found by

An independent tester of the clients.

## How it showed

Two frames of one size and time swapped names, and the disk was plugged in again. `share --wait` exited 0 with the old version.

## Cause

A file is not hashed again if its inode, size and times are as they were. Such a disk keeps no time of change, and numbers its files anew at each mount, so each name had its old stamp.

## Fix

Where a file's two times are equal and coarse, 24 bits of its stamp depend on the mount. Serving ignores those bits, as it verifies what it sends. So the stamps of earlier releases still serve.

The cost: such files are hashed again after each mount. Before Linux 6.8 a mount has no id of its own, so each `share` hashes them.
A file there that is overwritten in place, at its old size, and is given its old time, still looks unchanged within one mount. Only its bytes could tell: `sharing/overwrite-missed-on-exfat` shows it.

## Test

`copies::disks::share_notices_files_that_swapped_names_on_a_disk_that_numbers_them_anew` in `tests/cli`.

## Tried and dropped

Hashing such files in every run was considered. A watch would then hash a whole folder for each new frame.
