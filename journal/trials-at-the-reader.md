# Trials at the reader

These were patches on 80544e2a. They are not in the product.

A peer's read costs two to five times its floor, and no one part is to blame. **The large gaps are at the reader, which waits for one thing at a time:** small files, the start of each frame, and one TCP connection.

**Method.** Six cores of a busy EPYC virtual machine. Its speed varied twofold, so trust counts and ratios. Variants took turns in one binary, built without link-time optimisation.
The *floor* is a bare server and reader. The tools were timed with two cores for the peer and grantors.
The *long link* has 40 ms and 1 Gbit/s, with real TCP and no loss but its queue's. Only BBR was available. Its figures are mostly single runs; those that were repeated agreed within 3%.

## A typical read, in processor µs
| `bench` | Peer | Floor | Client | Floor | nginx over TLS |
|---|---|---|---|---|---|
| `serve --typical`, 3 s (6 s) | 60, 48 (35) | 12, 13 | 31, 33 | 11, 12 | |
| The same, `--depth 1 --cache-mib 2048` | 47, 41, 47 | 20, 21 | 60, 60, 55 | 19 | 123, 113 |
| `serve --rate 2300` | 96, 100 | 33 | 78, 81 | 33 | |
| `hop --typical` | 57, 52 | 13, 15 | 47, 44 | 12 | |

| At the peer; segments of up to 64 KiB | Data out | Data in | Bare ACKs in | Refill segments | Sleeps | System calls |
|---|---|---|---|---|---|---|
| A read, flat out | 0.6 to 0.8 | 0.3 | 0.2 | 0.03 | 0.02 | 2.4 |
| A read at `--rate 2300` | 0.75 | 0.25 | 0.6 | 0.06 | 0.5 | 3.8 |
| Its burst of 4 (floor by design) | 3 (3) | 1 (1) | 2.5 | 0.24 | 2.1 (1) | 15 (7) |

Resting units worked: a burst took 5.8 sleeps and 24 calls at 727ece5, and refills were a third of its time, against 6% now. This load sends no pings or releases, and `hop`'s segments were not counted.
Half of the peer's time is the kernel's. At `--rate`, wake-ups take 18%, the copy from the page cache 8, BLAKE3 8, AES-GCM 4, and other copies 4.

## Tools, in MB/s
A core could receive, decrypt and hash 4,200. The page cache gives 22,000. The long link gives 125, or about 94 for so short a run.

| | nginx, curl | rclone mount | `cat` | `get` | Gateway | Python | Mount, 1; 4 threads |
|---|---|---|---|---|---|---|---|
| 2 GiB | 1,180 | 540 | 1,840 | 1,060 | 1,600 | 1,260 | 1,310; 1,590 |
| 200 frames of 12 MB | 920 | 290 | 460 | 1,140 | 1,090 | 720 | 870; 1,420 |
| Long link, 256 MiB | 65 | 61 | 59 | 56 | 61 | 44 | 60; 61 |
| Long link, 24 frames | 57 | 54 | 15 | 57 | 37 | **20** | 45; 62 |

| Times | nginx, curl | rclone mount | `cat` | `get` | Gateway | Python | Mount |
|---|---|---|---|---|---|---|---|
| 10,000 files of 4 to 32 KiB, one by one, s | 1.9 to 2.6 | 13 ¹ | | 1.7 | **13 to 29** | | **7.1**; `find` 0.23; again **1.5** (local: 0.09) |
| Long link, ms a small file | 52 | 48 | | 11 | 54 | | 51 |
| `delegate` to a first file, ms | 28 ² | | 33 | 64 | 60 | 278 | 61 |
| The same on the long link | 145 ² | | 478 | 691 | 491 | 640 | 564 |

¹ One run, beside other work. ² With no `delegate`, which takes 15 ms, or 177 on the long link. `get` writes to tmpfs, and `cat` starts once for each frame.

## Where the time goes
- **One connection cannot fill the long link.** It waits on Linux's 4 MiB send buffer for 55% of its time, and nginx is no faster. Asking further ahead gains nothing. On loopback one task at the peer serves it.
- **Read-ahead starts again** at each frame, and at each of Python's range requests. A frame costs Python 15 round trips' time, of which the link needs 2.4.
- **A small file costs one round trip**, and nothing hides it unless the files are numbered. On loopback it takes 6.5 sleeps at the mount and 4.4 at the peer, which opens it on another thread.
- **A cached file still calls the mount twice**, to open and release it. With a digit anywhere in its path, each open also reads two files of `/proc`.
- **The gateway syncs a file before it answers** curl or wget for a new path.

## Trials
Each patch is behind a variable, and they apply in order. None has been through the tests.

| Patch | Gain | Price |
|---|---|---|
| 1. Read ahead along a listed folder | Small files 7.1 to 3.2 s; long link 51 to **6.4 ms** each | Up to 64 units if the reader stops, which the mount's bound does not allow. It must skip files that the kernel has: a first version paid twice |
| 2. Keep read-ahead going across requests and frames | Frames: Python 720 to **1,280**, gateway 1,090 to 1,650, mount 870 to 1,160. Long link: 20 to **48**, 37 to 54, 45 to 51 | Up to 12 more units than 288, with patch 3. The trial follows one reader |
| 3. Long reads over two connections | `cat` 2,150 to **3,100**; long link 59 to **88**. Four threads on a mount 1,550 to 2,010 | A socket. Three gave 91 |
| 2 and 3 with three connections, long link | Python 43 to 82, and frames 20 to 59; mount 60 to 89, and frames 45 to 71 | |
| 4. Remember a thread's process | Small files 7.1 to 6.1 s; again 1.45 to 1.11 | A reused id, for 100 ms |
| 5. No `open` call, for a pinned mount | Again 1.45 to **0.13 s** | After a revocation only reads would fail, not `open`. Following needs `open` |
| 1, 4 and 5 | Small files 7.1 to **2.05 s** | |
| 6. The peer opens on its own thread | A small file: 4.4 to 1.3 sleeps, and 20 to 33% less time at the peer. The reader's wait did not clearly change | It must not block: try `RESOLVE_CACHED` |
| 7. One write for a burst | None | |
| 8. One FUSE thread | Within the noise | |
| 9. No sync in the gateway | 21 to 14 s, and 29 to 14 | The record must still outlast a crash |
| One core for the peer at `--rate` | 88 to 70 µs; 2.1 to 1.2 sleeps a burst | Both runs had a stall, see below |

**Build 2, 3 and 1 first, as one scheduler under every tool.** Then 6 and 9. Patch 4 is not needed once the mount treats every process alike. Patch 5 is allowed if a revocation still drops the cached pages.
Reading ahead may waste at most a sixteenth of a count, and a count from `--passes` must always suffice.

**Not explained:** three of ten runs at `--rate` had a p99 of 0.5 to 0.8 s, and runs of 3 s flat out had 0.9 to 1.8 s. The grantors shared a busy disk.

## Small files on a slow link

With a delay of 40 ms on the byte stream, on a busier machine: `get` of 10,000 small files took 27 to 29 s, where rsync took 1.3. With the peer near and the grantors 40 ms away it took 10 s.
One reader of 4K DPX frames on a mount got 5.4 frames a second, where rclone got 9. Python's `cat` of a list is no quicker than a loop.

Each file costs a unit, and a window passes 64 for each round trip to the grantors. So small files are bounded by that trip, and only a far *reader* can match rsync.
