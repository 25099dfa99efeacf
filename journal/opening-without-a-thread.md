# Opening a file without a thread

A program that read 10,000 small files one by one, with no read-ahead, waited 390 µs for each. curl waits about 200 for nginx.

A trace showed why. The first read of every file went to a thread, as opening may wait for a disk. The answer then woke one worker, which woke another. The largest item in the profile was waking threads, and no system call of the open itself came near it.

## Options

| Option | Verdict |
|---|---|
| Open on the connection's thread, come what may | A cold folder or a hung NFS server would stop every connection on that thread |
| `RESOLVE_CACHED` alone | It covers the walk along the path. The open itself still asks an NFS or FUSE server, and so does the `statfs` that would tell us |
| Check the library on that thread too | Each open also looks for a newer record of the version, and for a note of damage. A note's name is new to the kernel's cache |
| **A thread checks a folder, and its finding stands for 100 ms** | Chosen. An open file is already trusted for that long |

So one open in every 100 ms takes a thread, which finds that the version is current, that nothing is withdrawn, and that the disk is local. The others use `RESOLVE_CACHED`, and leave any fault to a thread.
Closing can wait too, so files that they push out of the cache are closed by that thread, 64 at most.

## Result

`scripts/time-tools`, on six cores, taking turns. Seconds for 10,000 files of 4 to 32 KiB, before read-ahead along a folder existed:

| | Before | After | nginx |
|---|---|---|---|
| One by one, from Rust | 4.37, 3.95, 3.21 | 2.52, 1.95, 2.03 | 2.47, 2.40, 1.74 |
| Processor time of the peer and the three grantors | 3.9 | 2.3 | 0.9 |
| `get` | 1.55, 1.11, 1.28 | 1.40, 0.93, 1.28 | |

`get` gained nothing. It keeps many reads in flight, so we think that its threads seldom slept.
