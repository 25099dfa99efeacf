# The tools beside their floor

## The problem

After [reads that go on](reads-that-go-on.md), 16 threads got little more from the mount or the gateway than in release 0.7. The goal was twice as much. `get` of 100,000 small files took over twice as long as rsync on a busy machine, and three other rows had not been looked at.

Unless it says otherwise, a figure is the median of three alternate runs on 32 idle cores (AMD EPYC, Linux 6.18, ext4 with no journal), over loopback. The switches and the driver are in the commit "Try further connections for short reads, and other ways to sync small files". Profiles of the gateway and of `find` are of a busy Xeon.

## The roofline of a scattered read

A typical read has 36 kB. The gateway on one thread spends 135 µs on it:

| | Part of that |
|---|---|
| The connection to the peer: TCP, TLS and three copies | 23% |
| The reply's write to its caller | 12% |
| BLAKE3 | 8% |
| Keeping the part: a copy, and its page faults | 6% |
| The record of parts: two `openat2` | 3% |
| HTTP, the scheduler, the forecast and the rest, where nothing passes 3% | 48% |

On eight workers the same read takes 320 µs in all, as it changes threads three times. But processor time is not the limit, since only four cores are busy.

The limit is the chain of waits, as 16 callers each have one read open. A gateway's request is 113 µs in the reader's queue and 870 µs away, of which the wait for a unit is under 5. All short reads share one connection, and one task at the peer serves them, about three at a time. So that task and the reader's wait for each other. Even the library gets only 15,800 a second from 16 callers, and 20,100 from 64.

We had guessed that the one connection was all of it. With four, the 870 µs fell to 600, but the gateway's rate rose by only 5%, as the time went to its own queue and threads.

| Reads a second, 16 threads | Mount | Gateway | The peer's µs for each |
|---|---|---|---|
| Release 0.7 | 8,358 (3,757 to 10,079) | 6,092 (6,087 to 6,783) | 150; 117 |
| One connection | 10,636 (10,305 to 11,438) | 11,420 (10,399 to 11,465) | 113; 67 |
| **And no yield before a write**, which was kept | 12,712 (12,235 to 13,878) | 12,688 (11,977 to 12,742) | 112; 66 |
| Two connections, with the yield | 13,797 | 11,989 | 123; 75 |
| Four | 14,352 | 11,951 | 130; 78 |
| Eight | 13,568 | 11,747 | 130; 84 |
| Four, and no yield | 14,772 | 12,973 | 128; 85 |
| Four, with 4 workers; with 16 | 13,590; 12,810 | 12,214; 11,486 | |

A request waited 113 µs before it left. The connection's task yields so that other readers can join its write, and tokio first runs all that is ready, such as the hashing of replies. It now yields unless a blocked caller has asked. An earlier trial saw no gain, as it timed the library.

**Further connections were not kept.** They give the mount 16% more, the gateway 2% and the library 35%. But they cost the peer 14 to 29% more for each read, as its batches shrink, and a farm is short of peers before it is short of readers. A rule for when a peer has time to spare would be needed first.

**So the gateway has 2.1 times its rate in 0.7, and the mount only 1.5.** What stands in the mount's way is the kernel's read-ahead. The peer sends 2.4 bytes for each wanted one on Linux 6.18, and 2.0 on 7.3, where whole blocks are under 2% of the first 18,000 replies' bytes.

`scripts/bench node` then timed the final code on another such machine, over a link between namespaces. The mount gave 11,337 reads a second (11,158 to 11,365), and 0.7 gave 5,902 (3,402 to 8,119). That is 1.9 times, but only 1.4 times 0.7's best run. A time limit cut that call off before the gateway and `get`, so their figures here are those of the switches.

A mount also kept each part that the kernel had taken. Without that copy it spent 190 µs on a read in place of 219, on the busy machine, and its scattered reads take no memory. The table's rows all have that change. Huge pages by glibc's tunable changed nothing, not even the count of faults.

## `get` of 100,000 small files

One run each, with a final `sync`. Files have 4 kB on average.

| | Seconds | Of the processor |
|---|---|---|
| rsync | 9.3 | 10 |
| One group of 64 is synced and named at a time | 11.3 | 44 |
| **Four such groups**, which was kept | 9.0 | 50 |
| Three groups of 256, on 16 threads each, with writes begun early | 9.1 | 41 |
| One `syncfs` for each 512 files | 8.9 | 31 |
| And each block written by its own task | 8.8 | 24 |
| And two groups, and more files made ahead | 8.3 | 26 |
| No sync until the end, as a floor | 8.8 | 27 |

The disk stood idle while a group was named. Once it does not, all designs are at the floor, which is the making of the files. `syncfs` would save a third of the processor time, but it waits for every other writer on that disk, 200 times over. A mirror keeps to one group, as [its disk may be a grantor's](a-mirrors-first-copy.md).

## Rows that were traced and not changed

| Row | Measured | Where it goes |
|---|---|---|
| `find -ls` of 100,000 files on a cold mount. The goal is 1.5 s | 1.62 s (1.53 to 1.87), and 1.69 in 0.7 | The mount's answers take about 0.45 s, of which dating the names is two fifths. The rest is `find` and the kernel's new inodes. A quicker hash for the dates' keys might save 0.1 s, and was not tried |
| The library at 550 a second. The goal is 80 µs | 226 µs in one run, of which the pacing timer alone takes 46 | A read that follows a sleep finds cold caches: the same read takes 74 µs when the library is busy. System calls are 43%. One thread gave 203, and no yield 224 |
| A mirror's hit, 4 deep. The goal is 25 µs | 124 µs in one run, on ten cores | The mirror sleeps 0.7 times for each read. The goal came from six cores of another machine, so the two cannot be compared |
| Its miss. The goal is half of 0.7's | 582 µs, or 4.7 hits | 32% is the write into the page cache, 16% the connection to the source, and 17% the reply. Nearly all of that write is the kernel's copy into new pages. No second design was tried |

## Real tools

Three runs each on the busy machine, with an empty cache, under `--passes`. `run` includes its own start and end. The outputs were equal.

| Seconds | A local disk | `run` |
|---|---|---|
| ffmpeg decodes 24 EXR frames, 286 MB | 1.56 to 1.65 | 2.27 to 2.49 |
| oiiotool reads two tiled textures | 1.12 to 1.24 | 1.53 to 1.67 |
| Blender 3.4 renders a frame to `//../renders`, with `--private` and its delivery | 2.34 to 2.48 | 3.06 to 3.35 |

An earlier set, at a higher load, had ffmpeg at 1.8 and 3.2, and oiiotool at 1.2 and 1.8.

## Memory under churn

Each version adds a shot of 200 small files, which a following mount reads once, and drops the oldest of ten. Figures are private MiB, in single runs. The later ones are of a debug build.

| After about 240 versions | Full mirror | On-demand mirror of 16 MiB | Mount |
|---|---|---|---|
| Before | 341 | 126 | 67 |
| Hashes go with their pieces | 295 | 57 | 72 |
| And `MALLOC_ARENA_MAX=4` | 76 | 34 | 69 |

heaptrack put 70 of each mirror's 85 to 104 live MB in the hashes and records of pieces that had long been deleted. They stayed until 160,000 later ones had come. They now go once most are dead, and their bounds follow a container's limit. The on-demand mirror then had 57 MiB after 445 versions too.

**The full mirror has 38 MB live, and the rest is free memory in glibc's heaps**, one for each of its 135 threads. Fewer heaps were not made the default, as threads that serve reads would share them, and that was not timed. **The mount still grows by 1.1 KiB for each file that it has shown.** By the code that is its inodes, which last until the kernel forgets them, its records of dates and of earlier listings, which have bounds, and the names that `unmount --check` needs, which have none.

## Idle mounts still poll

An idle mount asks a grantor for its status once a second. Grantors could push a revocation, but silence must still be told from a cut within about a second, which takes a message as often. The mount cannot wait for its next call either, as the kernel serves cached pages without one. Nothing was changed.
