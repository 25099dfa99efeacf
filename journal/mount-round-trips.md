# A mount's round trips to the kernel

Reading 10,000 small files again through a mount took 1.0 s, though the kernel had every byte. A local folder takes 0.09 s, and the target was a tenth of nginx's 1.9 s.

Figures are from `scripts/time-tools` on six cores of a virtual machine whose other cores were busy. Compare them only within a table.

## The roofline

A cached file cost an `open` and a `release`, at 100 µs for both. Little of that is work. Each call wakes a thread on a sleeping core, and its answer wakes the caller's, and on this machine a wake-up costs tens of µs.
So the floor for a cached file is no call at all, and for a new one it is one `read`.

## What was tried

Commit c0175b58 has these behind variables. Medians of two runs.

| Variant | Again, s | The reader's processor time for the first pass, s | 2 GiB, MB/s |
|---|---|---|---|
| Four threads, as before | 1.39 | 8.9 | 1,149 |
| One thread | 0.99 | 5.3 | 1,127 |
| Four, each polling for 50 µs after an answer | 0.70 | 5.8 | 1,133 |
| One that polls | 0.50 | 4.1 | 1,146 |
| That, and `open` pushes a small file into the page cache | 0.46 | 2.9 | 1,280 |
| One that polls, with no page cache | 11.5, and every unit twice | 7.2 | 1,301 |
| **No `open`** | **0.13** | 5.6 | 1,258 |

The first pass varied by up to 70% between runs, so its column is only a hint. Polling would also help a mount that follows, but it burns a laptop's core, and gains most with one thread, which would then copy for all readers. It missed the target anyway.

## What `open` did

FUSE lets a file system refuse `open` once, after which the kernel never sends it or `release`. That cannot be undone, or chosen for each file. A mount that follows needs `open` to choose a version, so only pinned mounts do it.

| Its job | Now |
|---|---|
| Refuse after a revocation | The pages are dropped as before, so the read is refused. An empty file still opens |
| Give each reader its read-ahead | A read belongs to the reader that was within a block of it |
| Keep a [misled player](refusals-in-sequences.md) from a cached frame | A refusal expires the attributes of that sequence's cached frames. The kernel asks for those before each `open`. If the caller is misled, the mount drops the first page, and refuses the read that follows |
| Record when the device last read, for the dates that `make` needs | A pinned mount renames its log, and other mounts take such a log for a read at that moment. That also covers a mount that is killed |

The first trial ignored the last two rows, and would have let ffmpeg end early. Expiring names instead of attributes was ruled out: that needs the folder's lock, which the refused look-up holds.

Dropping the first page [left a gap](bugs/misled-player-gets-a-cached-frame.md), and a private inode has replaced it.

| With read-ahead along a folder and [quick opens](opening-without-a-thread.md), in one run | First pass, s | Again, s |
|---|---|---|
| nginx and curl | 1.81, 2.06 | |
| A mount that follows, which has `open` | 3.04, 3.87 | 1.83 |
| A pinned mount | 1.66, 1.78 | 0.14 |

## Long reads

Over one connection, one reader of a mount got about 1.1 times nginx's rate, where `cat` got 1.9. The reading program's own thread is the limit: it was busy for about 1.2 s of a 1.5 s run. It allocates every page, copies it out, and wakes the mount for each 128 KiB.

| The kernel's read-ahead; medians of three | 2 GiB, MB/s | Frames of 12 MB |
|---|---|---|
| nginx, for comparison | 1,099 | 881 |
| 128 KiB, the default | 1,197 | 938 |
| 512 KiB | 1,338 | 1,078 |
| 1 MiB | 1,267 | 1,131 |
| 4 MiB | 1,255 | 902 |

That gains 6 to 20%, but only root may set it, and a fault in a mapped file would fetch as much. It was left alone. Bypassing the page cache gained 14%, and makes every repeat cost a unit.
Not tried: pushing whole blocks into the page cache from the mount's threads, which would move the allocation to other cores. It must not race with a revocation.
