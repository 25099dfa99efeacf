# The tools, timed again for 0.8

The manual's tables of tools were from release 0.6. They were timed again at 935cd22c, on a virtual machine with 32 cores, in five parts of six cores side by side. The build had no LTO.

These are **not alternate runs**, so only large differences mean anything. Each of the three runs started its own servers, and only the first followed an untimed run. The host took 19 s of processor time from the second, and under 1 s from the others.

| Row | 0.6, median | Now, each run |
|---|---|---|
| The gateway, 10,000 small files on loopback, s | 2.7 | **7.7, 14.1, 10.9** |
| The same from Python | 3.2 | 4.1, 5.0, 4.2 |
| The same through a mount | 1.2 | 1.8, 2.3, 2.0 |
| The same from nginx | 2.5 | 2.8, 2.8, 2.7 |
| A mount, one file of 2 GiB, MB/s | 1,353 | **940, 622, 717** |
| The same from Python | 1,210 | 955, 615, 889 |
| The same from nginx | 872 | 819, 494, 564 |
| The gateway, files of mixed sizes, MB/s | 396 | 384, 235, 266 |
| A mount, the same | 300 | 408, 484, 502 |
| From `delegate` to a first file at 40 ms, by `cat`, ms | 400 | **443, 500, 501** |
| The same by `get` | 445 | 494, 504, 500 |

The two largest gaps are traced in part below, and neither is mended. `delegate` now [confirms its loan](confirming-a-loan.md), which is one more long round trip.

## The gateway syncs once for each file

The gateway makes a row of [its record](one-record-of-what-was-sent.md) durable before it first sends a content. curl asks for one file at a time, so it waits for every sync. Python's requests are not recorded, and a mount has no such record.

Release 0.6 recorded a listed folder's small files in advance, 256 with one sync. "Keep every download and playback in one version" deleted that for 0.7, and its cost was not timed.

`strace -c` counted the gateway's calls while curl read 2,000 of the files, after it had listed their folders.

| | `fdatasync` | `fsync` | All calls |
|---|---|---|---|
| Release 0.7 | 2,000 | 256 | 85,276 |
| Now | 2,000 | 256 | 110,364 |
| Now, the same files again | 0 | 0 | 54,969 |

A file costs one unit, and so does a folder. All 10,000 were then read on four cores of a machine with a load of over 200, three times in turn. The disk is ext4, and was busy too.

| | Seconds | The gateway's processor time, s |
|---|---|---|
| As it is | 28.8, 30.1, 25.6 | 6.8, 6.5, 7.1 |
| With `fdatasync` made to do nothing, by `LD_PRELOAD` | 5.3, 6.0, 5.0 | 2.4, 3.0, 2.5 |
| A loop that only appends and syncs 10,000 rows | 12.6, 11.3, 16.2 | |
| With the home on tmpfs, one run | 4.2 | 2.3 |

With a load of about 35 the sync was only a quarter to a half of the time: 8.7, 10.5 and 7.2 s with it, and 6.5, 5.2 and 4.6 without. **So it does not explain the whole gap.** In a profile without it, 39% of the gateway's time was in the kernel's `finish_task_switch` and its release of spin locks, and the rest was spread thin. That suggests wake-ups: under `strace` a file took 18 `futex` calls. Each read of the record and each write goes to another thread and back, where 0.6 went once for a folder. Their share was not measured, and 0.6 was not run beside it.

An earlier pair of single runs had pointed away from the disk. On a busy machine 0.7 took 6.9 s with its home on a disk and 8.0 in memory, and 62f7646f took 6.4 and 9.6. That was not seen again.

Each way to save the sync changes what the record promises, or its format. These were judged by argument, and not built.

| Option | Why not |
|---|---|
| Record a listed folder in advance again | The record now judges every tool, for good. Once a file changed, bare ranges of it would be refused although it was never sent. Such a row would also account for a part from another device, and let it be resumed |
| Sync after the reply, or not for small files | After a power cut a reader could have a part that the record lacks, and join two versions |
| One sync for the requests that wait together | curl has only one |
| One durable row for a folder, which says that its files' rows may be missing, and is withdrawn once they are synced | It seems sound, and costs refusals only after a crash. It needs a new kind of row, which release 0.7 would not heed, and tests with power cuts. Try this next |

## A mount writes a stream to the device's cache

This dates from [the device's cache](one-cache-for-a-device.md), whose entry saw no loss of time. `dd` read one file of 2 GiB four times from each, on the same four busy cores. The first two rows took turns.

| | The mount's processor time, s | `write` calls | Written, GiB | MB/s |
|---|---|---|---|---|
| Release 0.7 | 2.1 to 2.5 | 5,000 | 2 | 407 to 480 |
| Now | 4.1 to 5.1 | 19,000 | 4 | 257 to 318 |
| Now, with `--disk-cache 0` | 2.3 to 2.4 | 5,100 | 2 | 360 to 536 |

A fifth run, under `perf`, took 9.3 s of processor time, of which the kernel spent 40% to clear new pages.

With a load of about 35, three runs in turn took 4.8, 3.7 and 3.7 s of processor time with the cache, and 3.1, 2.7 and 2.7 without. They lasted 2.90, 2.04 and 2.11 s with it, and 3.09, 1.84 and 1.96 without.

So the cache adds 40 to 100% to the processor time of a stream that is read once, and slows it much only where cores are short. It does not explain the whole fall from 1,353 MB/s. A mount cannot know whether another job will want the file.

## Figures that left the manual

They were from earlier releases, and were not measured again.

| Work | Then |
|---|---|
| rclone and rsync, one file on the long link | 65 and 56 MB/s |
| A typical read from an on-demand mirror's cache, and from nginx's | 46 to 54 µs of a core, and 120 to 150 |
| 2,000 jobs each deliver 24 frames of 100 KiB | 20 to 22 s |
| `put` of one file among a thousand, and among a million | 36 and 61 ms |
| 1,000 peers ask for 100,000 refills a second | 13 to 35 ms at p99 |
| A grantor with 1 M live capabilities and 3 M to 7 M that have ended | 2.2 GiB at a follower, 2.6 at the leader, 0.6 to 1.1 of disk, and a restart of 3 to 5 s |
