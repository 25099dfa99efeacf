# One pipeline under every tool

Replaces [mount-read-ahead.md](mount-read-ahead.md). Its rules for waste and memory are replaced by [one-allowance-for-a-device.md](one-allowance-for-a-device.md), and its limits by [what-limits-the-tools.md](what-limits-the-tools.md).

## The problem

[Trials](trials-at-the-reader.md) showed that readers waited for one thing at a time. There were five kinds of read-ahead, each with fixed numbers: 8 blocks in `cat`, 8 in an open file, 16 lanes in `get`, the mount's guesses at frames, and Python's growing ranges.
None knew the link, all but the mount's started again at each file, and none counted the others' waste.

## The design

`client/src/pipeline` has three pure parts. A *window* compares what is in flight with the depth that the scheduler gives. A *forecast* names the blocks that a reader will want. An *allowance* says how many units may be risked on them.
`cat` and `get` know what they want, and use only the window. The gateway, Python, the mount and Rust use all three.

The gateway's `frames.rs` and the mount's `players.rs` were to be deleted too, and stay. They read nothing ahead: they keep a refusal from passing for the end of a sequence.

## Each change by itself

`scripts/time-tools --far`: 40 ms and 1 Gbit/s, on six cores of a virtual machine whose other cores were overloaded. One run each, unless several are given. These runs did not compare the bytes.

| | 0.5 | The forecast alone, at 8 MiB on one connection | With the scheduler's depth and connections | Also unearned guesses (lost) | Target |
|---|---|---|---|---|---|
| 24 frames, gateway, MB/s | 37 | 59 | 50, 73, 74 | 76, 74 | 80 |
| Python | 20 | 59 | 73, 74, 73 | 79, 78 | 80 |
| Mount | 44 | 58 | 74, 72, 71 | 76, 77 | 80 |
| 200 small files in two listed folders, gateway, ms each | 54 | 19 | 19, 20 | 5.8, 7.7 | 5 |
| Python | 52 | 18 | 18, 18 | 8.3, 6.8 | 5 |
| Mount | 52 | 18 | 18, 18 | 8.1, 5.7 | 5 |

No run wasted a unit. The gateway's 50 is not explained. It syncs before each unlisted frame, and the disk was busy.

With a compiler on the same cores for part of the run:

| Long link | `cat` | Python | Mount | `get` | rsync |
|---|---|---|---|---|---|
| 256 MiB, MB/s | 91 | 90 | 88 | 75 | |
| 24 frames, MB/s | | | | 80 | |
| 10,000 small files, s | | | | 4.1 | 3.7 |
| 400 files of 256 bytes to 8 MiB, s | | | | 4.5 | 5.9 |

`get`'s time includes its start, 0.48 s. Without that, 75 is 87.

| Loopback, one run | nginx | `cat` | `get` | Gateway | Python | Rust | Mount |
|---|---|---|---|---|---|---|---|
| 2 GiB, MB/s | 1,235 | 3,218 | | 2,690 | 1,936 | | |
| 100 frames, MB/s | 1,076 | | 1,452 | 1,539 | 1,166 | 1,913 | 1,038 |
| 10,000 small files, s | 1.41 | | 0.85 | 2.17 | 2.82 | 0.67 | 1.37 |

The mount's figures include [its own changes](mount-round-trips.md). The gains of the download's window, of Python's `cat` of a list and of the gateway's batched record were not timed by themselves.

Three more runs on loopback, in seconds. The tools took turns, after a run in which every byte was compared. The 400 files were not used for tuning.

| | 100 frames | The same with 0.5 | 400 mixed files | The same with 0.5 |
|---|---|---|---|---|
| Gateway | 0.85, 0.96, 0.89 | 1.53, 1.60, 1.74 | 0.73, 0.69, 0.71 | 0.98, 1.02, 1.08 |
| Python | 1.23, 1.22, 0.87 | 2.02, 1.74, 1.80 | 0.75, 0.70, 0.84 | 0.91, 0.90, 0.95 |
| Mount | 1.14, 0.91, 0.98 | 1.61, 2.43, 1.33 | 0.52, 0.72, 0.67 | 0.94, 1.14, 1.12 |
| `get` | 0.91, **5.41**, 0.86 | 1.24, 1.34, 1.10 | 0.35, 0.40, 0.47 | 0.40, 0.47, 0.52 |
| nginx and curl | 1.32, 1.22, 1.47 | | 0.50, 0.48, 0.51 | |
| rclone's mount | 4.47, 3.43, 3.69 | | 1.43, 1.24, 1.50 | |
| rsync | 1.47, 1.38, 1.49 | | 0.55, 0.63, 0.58 | |

The 5.41 is not explained. For 2 GiB, `cat` took 1.09, 1.04 and 0.99 s, 0.5 took 1.73, 2.10 and 1.21, and nginx 2.44, 2.23 and 2.09. That is 2.1 times nginx, where the target is 2.5.
## Who pays for a guess

Waste may be a sixteenth of the count, and a count from `--passes` must suffice. The second rule is the harder one, since tasks often divide a shot under one capability. Each is a new process, and each leaves its last guesses unread.

| Option | Verdict |
|---|---|
| Each process may stake a sixteenth of what is left (25997225) | Built: 7 ms for a small file, against 18. The test `the_count_of_one_pass_suffices_however_many_processes_divide_it` then runs out of units |
| **Guesses at unopened files are earned, one for every 15 blocks read** | Kept. The sum is bounded for any number of processes, with no shared state |
| A record of waste in the home, or an advance for the first process only | Not built. Copies of a home with one key would each take it |
| Earn the guesses within an open file too | Not built. The first 15 MiB would take 15 round trips, which is slower than 0.5 |

So a process that has read n blocks can have 1 + n/15 files on their way. By arithmetic, 200 small files then need 48 round trips, 1,000 need 72, and 10,000 about 210, and each folder a few more. Only a process of over about 1,000 files can average 5 ms.
The last row leaves a limit: processes that each stop within a file can together waste more than a sixteenth. In `scripts/known-bugs/reading/stopped-readers-waste-the-count.py`, six waste 29 to 41 units of 192, and one wastes 8.

`--passes N` used to allow for the sixteenth in one pass only. It now does in all.

## Wrong guesses

- After one file of a folder was read whole, the first version read all of any other whose first 256 KiB were taken. Python's probe of three places then cost 11 units for 3: its first range is a whole block, which the socket's buffer takes. Now nothing past a request's end is fetched until a second request goes on from it.
- The forecast rests for an eighth of its window, to save work. At first it rested by what it had wished for, and not by what the allowance could pay. It is now told that limit.

## Memory

Fetches may take half of `--cache-mib`, blocks lent to replies a quarter, and ffmpeg's gathered images a quarter. The store has what they leave. A reply that gets no loan copies 32 KiB at a time, so paused readers hold up nobody.
With `--cache-mib 32` and 400 paused readers the gateway's peak fell from 649 MiB to 137. That is still far over 32. With `MALLOC_ARENA_MAX=1` it is 89, so 48 MiB is held in glibc's heaps for other threads. The rest is the process and its connections.
One heap was not made the default, as its cost in speed was not measured.

## What limits the missed targets

| Figure | Limit |
|---|---|
| Frames on the long link, 73 for 80 | A run takes 3.9 s, and one file of that size 3.2. Earning costs 0.1 to 0.25 s. The rest was not traced |
| Frames on loopback, on the mount | No one part: copies take 23% of its time, wake-ups 16, BLAKE3 9, pinning pages 7 and AES 5 |
| Small files through the gateway; frames through it and Python | The pipeline alone takes 0.67 s, and gives 1,913 MB/s. The rest is the HTTP hop, which was not profiled |
| `delegate` to a first file: 495 ms, or 12 round trips for 9 | `delegate` takes four: TCP, TLS, the greeting and the command. The reader takes the same four for its routes, and three at the peer. `get` takes 669 ms, as it also lists and asks for the share's origin. Sending the first call behind the greeting would save two, and so would dialling a remembered peer early. Neither was built |

## The gateway's sync

The gateway records which bytes went to curl or wget, so that no later gateway lets them join two versions. It synced that before each new path.

| Option | Verdict |
|---|---|
| No sync, or a later one | After a power cut the part may outlast its record |
| Mark the record as unsynced, and doubt it after a crash | One crash would refuse resumes for good |
| **Record up to 256 small files of a listed folder at once, from its second file on** | Kept. Every row is synced before its bytes are sent. A file that was recorded, never sent and then changed cannot be resumed |

Files of a folder that was not listed still take a sync each.
