# Testing homes that stall

[A disk that hangs counts as one that fails](a-home-that-hangs.md). That was tried only with a stopped `bindfs`. But a disk that is merely busy looks the same for a while, so each way of doing without it was compared here with release 0.7, which waited.

## Found

One run each, on real processes.

| Story | 0.7 | Under test | Now |
|---|---|---|---|
| A mount is killed just after a read, and the file then changes with an old time. Outputs that `make` would keep, of 25 | 0 | 17 | 0 |
| Each `fdatasync` of a gateway takes 8 s. Bare ranges refused, of 6 | 0 | 6 | 0 |
| Its home is under `fsfreeze`. Bare ranges refused, of 3 | Not run | 3 | 0 |
| Its home stalls for 0.8 s during scattered reads. Units spent | 158 | 210 | 158 |
| The same for 3 s, under `--passes 1` | 158 | Ran out | 158 |
| The same for 8 s | Enough | Not run | [Runs out](bugs/long-stall-uses-up-a-count.md) |
| [Another share's disk hangs](bugs/hung-share-stops-the-others.md). A cold read | Fails | Fails | 0.1 s |

## The mount's dates

The records were handed to a thread and not waited for. The window looked like microseconds. On a busy machine that thread often ran after the job had ended, and a container's end kills its mount.

| Option | Result |
|---|---|
| Keep a copy in the runtime folder | Not built. A killed container takes its `/dev/shm` with it |
| After a kill, count every name with no record as changed | Not built. Files that were never seen would lose their owners' times for good |
| Wait for every record | Not built. Each call moves a time of use, so repeats would pay too |
| **Wait for news, and count a killed mount as a read** | Kept |

News is any record that says more than a later time of use. It is waited for as any errand is, so not while the disk hangs. The times of use are covered by the log's name, which ends in `.serving.dates1` until its mount ends well. Whoever finds such a log unlocked counts that as a read, once. That can only make a change's date later.

The first read of a file of 4 KiB took 315, 230 and 358 µs of the mount's processor time without the wait, and 371, 375 and 323 with it. Repeats took 45, 28 and 47, and then 45, 45 and 44. Those are debug builds on a very busy machine.

A mount that is killed while its home hangs still loses what it showed meanwhile, as with a home that cannot be written.

## The gateway's record

A bare range cannot be answered without the record, so it needs the disk, and now waits for it. The refusal that it got was final, and said that the file may have changed. Whole files, and ranges that name their bytes, still give the disk up after 5 s.

Reads and writes of the record had one limit, so one slow sync stopped reads that the kernel had cached. They now have one each. Rows that a stall kept in memory were stored only at the next request. They now are as soon as the disk answers.

## The disk cache

A `statfs` that took over 0.5 s counted as a full disk, and each block that was dropped for it cost a unit. The last answer now stands. A first test saw nothing, because its requests waited out the stall at the record of parts.

## What held

- Under `fsfreeze`, a mount read, showed a new version and refused after a revocation. So did a gateway. `cat` delivers its bytes there, which 0.7 did not, but the kernel keeps the process until the thaw.
- A mount's `--passes 1` lasted through stalls of 0.8 s and 9 s.
- Copies made by release 0.6 kept the user's `chmod` and took the owner's, for a whole share and for some paths. With the listings deleted, `get` named the files whose bit it changed.
- The nine short scenarios passed on both builds.

`peers-paused`, `peers-deaf` and `leader-and-peer` broke no check of counts or bytes. Their timing checks were void, as the machine had up to nine runnable threads to a core. In three pairs of `leader-and-peer`, this code had 3,084 to 13,806 reads refused and 0.7 had up to 2,512. That compares a debug build with a release build, so it shows nothing either way.
