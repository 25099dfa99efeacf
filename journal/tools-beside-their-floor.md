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

**So in this trial the gateway had 2.1 times its rate in 0.7, and the mount only 1.5.** [The last runs](#the-whole-table) gave less. We blamed the kernel's read-ahead. The peer sends 2.4 bytes for each wanted one on Linux 6.18, and 2.0 on 7.3, where whole blocks are under 2% of the first 18,000 replies' bytes.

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

## Rows that were traced first

| Row | Measured | Where it goes |
|---|---|---|
| `find -ls` of 100,000 files on a cold mount. The goal is 1.5 s | 1.62 s (1.53 to 1.87), and 1.69 in 0.7 | The mount's answers take about 0.45 s, of which dating the names is two fifths. The rest is `find` and the kernel's new inodes. A quicker hash for the dates' keys might save 0.1 s, and was not tried |
| The library at 550 a second. The goal is 80 µs | 226 µs in one run, of which the pacing timer alone takes 46 | A read that follows a sleep finds cold caches: the same read takes 74 µs when the library is busy. System calls are 43%. One thread gave 203, and no yield 224 |
| A mirror's hit, 4 deep. The goal is 25 µs | 124 µs in one run, on ten cores | The mirror sleeps 0.7 times for each read. The goal came from six cores of another machine, so the two cannot be compared |
| Its miss. The goal is half of 0.7's | 582 µs, or 4.7 hits | 32% is the write into the page cache, 16% the connection to the source, and 17% the reply. Nearly all of that write is the kernel's copy into new pages. No second design was tried |

## Second designs

The switches are in the commit "Try other threads, allocators, read-ahead and caches for scattered reads". The rows took turns in three rounds. **The first round was up to a fifth slower, and so was the gateway's third in its first two rows**, so a small gain in rate proves nothing. Processor time and bytes are steadier.

### The gateway

A profile had the connection's task at 13% of all, and waits for glibc's one heap at 3%. A count of calls showed who allocates there for each read: rustls copies every record of 16 KiB into a new buffer, and hyper takes 8 KiB.

| 16 callers | Reads a second | µs for each | MiB | The peer's µs |
|---|---|---|---|---|
| Release 0.7 | 7,945; 7,887; 8,195 | 488 | 273 | 94 |
| **As it is** | 11,780; 13,446; 10,947 | 282 | 285 | 68 |
| A worker that wakes hands on the polling of sockets | 12,290; 14,017; 11,219 | 296 | 286 | 65 |
| No slot for the task that was woken last | 12,395; 13,853; 13,252 | 293 | 296 | 55 |
| Sockets are polled after every second task | 11,757; 13,498; 13,934 | 280 | 291 | 60 |
| The connection on a thread of its own | 11,153; 12,782; 13,259 | 278 | 285 | 55 |
| mimalloc up to 32 KiB | 12,367; 14,662; 14,938 | 266 | 295 | 58 |
| Up to 300 KiB | 12,427; 14,140; 14,897 | 274 | 334 | 56 |
| That, and four connections | 16,372; 13,981; 16,386 | 312 | 329 | 71 |

We had guessed at tokio's scheduling, and none of its settings matters. mimalloc up to 32 KiB gives about 7%, and was **taken out again**: a paused reply's buffers no longer reuse what the cache frees for them. 400 such replies grew a gateway by 47 to 50 MiB in place of 39 to 41, and its test allows 44. Only the records from mimalloc showed no gain on the busy machine. A gateway that keeps no part sent 1.58 bytes for each wanted one, as it reads a long part in several chunks.

Only the last row reaches twice 0.7's rate, and it costs the peer a quarter more than the row above.

### Streams that had broken off

With direct I/O the kernel asks for exact ranges, and the mount still fetched 1.6 bytes for each. So **we were wrong to blame the kernel for all of it**. A pinned mount tells readers apart by their place in the file. A run that had once been a stream, or had begun at a file's start, took any later read in its three blocks for a sequel. It fetched that block and read ahead, and so crept through the file. Now it may skip about only until others have entered 64 blocks. On the busy machine 16, 64 and 256 gave 1.78, 1.77 and 1.84 bytes, from 2.02.

| The mount, 16 threads | Reads a second | µs | Bytes for each wanted one | The peer's µs |
|---|---|---|---|---|
| Release 0.7 | 11,761; 11,454; 11,372 | 429 | 3.14 | 121 |
| Before | 11,984; 14,821; 14,928 | 316 | 2.45 | 94 |
| A call that waits is spawned only when it is woken | 13,394; 15,130; 14,301 | 300 | 2.42 | 88 |
| The connection on a thread of its own | 11,577; 11,900; 12,164 | 289 | 2.38 | 86 |
| mimalloc up to 300 KiB, for 61 MiB more | 15,619; 15,503; 16,380 | 296 | 2.48 | 91 |
| Direct I/O | 13,989; 15,431; 16,187 | 222 | 1.61 | 66 |
| **Streams break off**, which was kept | 13,562; 15,061; 14,868 | 263 | 1.99 | 80 |
| And the kernel reads ahead by 32 KiB, not 128 | 14,095; 15,041; 14,989 | 267 | 1.86 | 79 |
| Or direct I/O | 13,865; 14,866; 15,296 | 208 | 1.48 | 66 |
| Or four connections | 17,083; 17,218; 18,070 | 308 | 1.93 | 88 |

Fewer bytes did not raise the rate. Every design with one connection ends near 15,000, where the peer's one task has 66 µs for each read. A stream of 4 KiB reads fell from 802 MB/s to 462 with the shorter read-ahead, and to 99 with direct I/O, so neither was kept.

A read's state had 17 KB, mostly room for a rare look-up and second copies of futures. Boxing the look-up took it to 12.7 KB, and a read from 249 µs to 218 at a load of 200. Without the copies it has under 8 KiB.

### `find -ls`

A listing hashed about ten keys for each name, and built its path twice. It now hashes four, and the mount's maps use foldhash. That took the mount from 8.4 µs a name to 6.8, on the busy machine. On idle cores `find` then took 1.42 to 1.47 s, and 1.33 to 1.52 with 0.7. Of `find`'s own time, 57% is the kernel making inodes and names from the listing, and 26% is `stat`. To list the next folder ahead would risk units, and was not tried.

### The library, and a mirror

| µs for each read | The library at 550 a second | A mirror's hit, 4 deep | Its miss |
|---|---|---|---|
| Release 0.7 | 182 (182 to 208) | 95 (92 to 108) | 455 (421 to 490) |
| Now | 191 (182 to 209) | 92 (91 to 100) | 431 (424 to 448) |
| The reply is passed on, and nothing is cached | | 325 | 462 |
| No fetching ahead | | 96 | 485 |
| The cache stays in memory | | 96 | 516 |
| One worker in every process | | 72 | 295 |

The last four rows had 17 s stolen by the host. We had guessed that a miss pays for its write, but without the write it costs no less. It pays for changing threads: the mirror sleeps 3.6 times for each miss, and 0.6 times on one worker. One worker cannot serve a farm. A worker for each core that shares no task, each with its own connections to the source, should get that gain, and was not built.

## The whole table

`scripts/bench node` timed 96b59472 and fd4c3a65 in turn, three times each, over a link between namespaces.

| | Release 0.7 | Now | The goal | Met |
|---|---|---|---|---|
| The mount, reads a second | 10,427 (10,051 to 10,750) | 12,707 (12,166 to 12,758) | Twice | No: 1.2 times |
| The gateway | 8,135 (7,763 to 8,152) | 13,239 (13,160 to 13,699) | Twice | No: 1.6 times |
| Python | 1,757 (1,626 to 1,766) | 4,271 (4,187 to 4,374) | Twice | Yes |
| Bytes for each wanted one: the mount | 3.24 | 1.94 | 1.2 | No |
| The gateway; Python | 1.68; 3.24 | 1.15; 1.18 | 1.2 | Yes |
| 32 jobs: times the bytes; MiB | 32.1; 7,842 | 1.05; 772 (770 to 791) | 1.2; 1,024 | Yes |
| `get` of 100,000 files, s | 12.34 (12.18 to 12.63) | 9.72 (9.59 to 9.74) | rsync's 9.98 (9.07 to 10.42), timed afterwards | Yes |
| `find -ls`, s | 1.52 (1.44 to 1.58) | 1.46 (1.43 to 1.54) | 1.5, where 0.7 took 3.6 on a busy machine | Two runs of three, but no gain beyond the noise |

A first pair warmed the machine. In it 0.7's mount gave 4,220, and the new one 12,432. **Earlier sets had such runs of 0.7 too, so their ratios of 1.5 and 1.9 were too high.** The likely cause is memory that the virtual machine has never touched.

SeaweedFS was not timed beside these. It gave 4,600 on six cores of a busy machine, and neither tool has four times that. The library and the mirror miss their goals too, and are [as in 0.7](#the-library-and-a-mirror).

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

**The full mirror has 38 MB live, and the rest is free memory in glibc's heaps**, one for each of its 135 threads. Fewer heaps were not made the default, as threads that serve reads would share them, and that was not timed. The mount grew by 1.1 KiB for each file that it had shown.

### The mount's bounds

| What it keeps | Bytes for each file, by the code | Its bound |
|---|---|---|
| Inodes | 350 | The kernel's cache, which takes three times as much itself and gives way under pressure |
| Earlier listings | 370 | A million entries. Now fewer in a container under 2 GiB |
| The names for `unmount --check` | 100 | It had none. Now likewise. Past it the check passes only if one version was read |
| Records of dates | 240 | Four million records, or about 1.4 million files. The dates of a file that keeps changing had none, and now have the same |

In these single runs each version adds 2,000 files. The mount was told of a limit of 64 MiB, which was not enforced. Its kernel's names were dropped after each version, as under pressure, or were kept.

| Private MiB after so many files | 20,000 | 60,000 | 100,000 | 120,000 |
|---|---|---|---|---|
| Before: dropped; kept | 37; 42 | 68; 103 | 105; 117 | 123; 172 |
| Now | 38; 44 | 64; 93 | 83; 114 | 88; 134 |

**So all has a bound, but that of the dates is still too high for a small container.** To forget them sooner would have `make` rebuild everything. Worse, a fold of only the newer tables would then forget, and older records would count again. To read each record from its table would take a thread's round trip for every key, unless tables had filters. Neither was built. Nor does the mount ask the kernel to drop old inodes, since their pages would have to be paid for again.

## Idle mounts still poll

An idle mount asks a grantor for its status once a second. Grantors could push a revocation, but silence must still be told from a cut within about a second, which takes a message as often. The mount cannot wait for its next call either, as the kernel serves cached pages without one.

| Option | Why not |
|---|---|
| Grantors hold the question until something changes | A grantor that is cut off holds it too. The mount would serve its cache for as long as it waits |
| They push, and the mount asks every 10 s | The same, for 10 s. Each pinned mount also becomes a subscriber at a grantor |
| An idle mount empties the kernel's cache, and then stops asking | It cannot tell that it is idle, as a pinned mount hears of no cached read. The job would pay for those blocks again |
| Only a mount that has shown nothing stays silent | It is sound, but a special case for a mount that nobody uses |

Polling costs a mount 0.7 to 1 ms of processor time a second, on the busy machine. Nothing was changed.
