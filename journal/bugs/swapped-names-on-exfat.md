# `share` missed files that had swapped names on an exFAT disk

Area: publishing. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

Two frames of one size and time swapped names, and the disk was plugged in again. `share --wait` exited 0 with the old version.

## Cause

A file is not hashed again if its inode, size and times are as they were. Such a disk keeps no time of change, and numbers its files anew at each mount, so each name had its old stamp.

## Fix

Where a file's two times are equal and coarse, 24 bits of its stamp depend on the mount. Serving ignores those bits, as it verifies what it sends. So the stamps of earlier releases still serve.

A file there that was overwritten in place, at its old size, and given its old time, still looked unchanged within one mount. Only its bytes can tell. So a plain `share`, and a watch's first version, compare each such file with its hash.
A running watch compares those of which it had an event.

The cost: each plain `share` reads all such files in its paths. That includes sshfs, and files that were never given a mode or a name after their last write on any disk with times in whole seconds.

## Test

`copies::disks::share_notices_files_that_swapped_names_on_a_disk_that_numbers_them_anew` and `share_and_a_watch_notice_an_overwrite_that_keeps_the_size_and_the_only_time` in `tests/cli`.

## Tried and dropped

Hashing such files in every run of a watch was considered. A watch would then hash a whole folder for each new frame.
