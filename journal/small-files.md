# Small files: in `get`, and at a new peer

All figures are from eight cores of a 32-core virtual machine that other work kept at a load average of 25 to 100. Equal programs
differed by up to a third from run to run, so we went by processor time and context switches where we could.

## `get` of 2,000 files of 32 KiB

It took 1.4 to 2.1 times curl's time. [The last profile](timing-every-command.md#small-files-in-one-folder) had 64 threads fighting over one folder, as each
synced its file and then renamed it. Taking turns had not helped, and fewer threads would hurt a slow disk.

A C program with no network showed what the disk needs if the steps are kept apart, in batches of 128. Milliseconds, one run each, on ext4 with no journal:

| Threads that sync | Create | Write | Sync | Rename | Total |
|---|---|---|---|---|---|
| 1, write-back started first | 74 | 32 | 1,759 | 53 | 1,919 |
| 8 | 73 | 31 | 258 | 60 | 423 |
| 32 | 68 | 22 | 165 | 54 | 309 |
| 32, write-back started first | 60 | 21 | 151 | 57 | 289 |

So syncs need many threads, and names need one. Small files are now finished in groups: up to 64 are synced at once, and then one thread names them. Working files
are made in batches, which open their folder once. Commit 907655f has the sizes behind `COUNTDOWN_TRY_*`:

| Variant | Milliseconds | Processor ms | Context switches |
|---|---|---|---|
| curl | 409, 403, 390, 745 | 297 | 53 |
| Before | 717, 505, 608, 559 | 1,056 | 31,344 |
| Groups of 128, 32 threads | 538, 614, 521, 347 | 677 | 18,419 |
| 64 threads | 549, 467, 633, 343 | 695 | 19,207 |
| 16 threads | 453, 485, 322, 338 | 683 | 16,817 |
| Groups of 64, 32 threads | 519, 558, 296, 307 | 775 | 18,343 |
| One batch made ahead, not two | 687, 624, 314, 337 | 747 | 19,016 |

No size stood out. We kept groups of 64, which hold fewer descriptors, and a thread for each file, for slow disks. Then 8d05549 and the new code took turns.
Each figure is the median of three downloads:

| | `get` | curl beside it | `get`'s processor time |
|---|---|---|---|
| 8d05549 | 649, 439, 719 | 657, 744, 451 | 1,179; 1,543; 1,121 |
| Groups | 363, 342, 445 | 676, 717, 703 | 824, 787, 805 |

curl was slow in that series; its best runs that day took about 400. On tmpfs with 5 ms added to each sync, groups took 340, 347 and 354, against 280, 300 and 442.

| Not built | Why not |
|---|---|
| `O_TMPFILE` and a link, which touch the folder once | A kill would lose every file that waits for its sync, and they are paid for |
| Starting write-back early | Within the noise above |

**A hole that the trace showed.** `get` never synced a folder. No name could point at wrong bytes, but a power cut after exit 0 could take names back.
It now syncs each folder once at the end, and the folders that it made above the destination.

## A small file at a new peer

`scripts/time-first-reads.py` keeps a reader of each kind running, and has each turn to one new peer after another. The library's median wait was 2.2 to 2.4 ms.
Milliseconds more than that, in three runs of 60 reads:

| Reader | At a new peer | The next file there |
|---|---|---|
| The gateway | 0.37, 0.36, 0.49 | 0.24, 0.22, 0.28 |
| Python | 0.83, 0.80, 0.81 | 0.61, 0.48, 0.56 |
| The mount, once the folder above was listed | 0.90, 0.84, 0.89 | 0.64, 0.62, 0.65 |
| The mount | 1.26, 1.29, 1.32 | 0.57, 0.53, 0.62 |

**Python** was at 1.07 in a run where the new code, next, had 0.68. A profile put over half of its time in `http.client`, whose headers go through the e-mail parser.
It now speaks the gateway's small part of HTTP itself, in 55 lines.

**The mount misses the target of 1 ms** in a folder that it has not seen. The kernel's calls for `b/f`, opened by Python, with debug logging on:

| Call | ms | |
|---|---|---|
| Look up `b` | 2.8 | Connection and refill. The peer says "a folder" |
| Look up `f` | 0.7 | A second trip to the peer, which brings the bytes |
| Open | 0.14 | |
| `ioctl` | 0.14 | Python asks whether it is a terminal |
| Read | 0.15 | From the mount's cache |

The kernel does not tell the file's name until it knows that `b` is a folder, so the second trip cannot join the first.

| Option | Result |
|---|---|
| One thread for the kernel's calls, not four (2cae64c) | 1.25 against 1.37, one run each. Not enough, and not timed on large files, so not kept |
| One worker in every runtime | 1.10 in one run, and the same objection |
| Take a path for a folder because an appointment lies below it | Not built: a newer version may lack it, and `stat` would lie |
| Ask a peer that is already connected about the folder, while the new one is dialled | Not built. It would hide the trip, and tie up a unit at a second peer |
