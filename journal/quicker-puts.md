# Quicker puts

`scripts/time-writes.py` times `put` to a receiver with a mirror. The targets are twice `rsync -a` for 2,000 small files, 1.3 times the disk for one large file, and 30 s for 2,000 jobs of 24 frames. **Only the last is met.**

## The limits

A C program makes 2,000 files of 18 KB in 80 to 150 ms, and syncs them on 32 threads in 150 to 170. If it starts each write-out at once, the syncs take 34 to 39. One `syncfs` took 258 ms once, and 5,701 beside another writer, so we do not use it.
`put` took about 850 ms even in memory, so the disk was not the first limit. A connection staged one file at a time, each with two changes of thread, and held its 32 turns across two syncs and a refill.

## Each change

Commit e6f1946a has each behind a letter. All runs used logged refills. *In memory* is tmpfs on six cores, and *on disk* is an idle machine of 32, in three runs. Times are in ms.

| 2,000 small files | In memory | On disk |
|---|---|---|
| Before | 766, 927 | 1,544; 1,918; 2,881 |
| P: stage short files side by side | 632, 731 | 2,285; 2,415; 3,328 |
| T: end a turn when the file is closed | 530, 532, with P | 3,167; 3,199; 3,035 |
| B: the writer reads several files in one call | 597, 522, with P and T. Dropped | 3,083; 3,789; 3,331 |
| W: start each write-out at once | | 3,270; 3,441; 4,202 |
| All that were kept | | 2,121; 1,372; 2,599 |
| `rsync -a`; with `--fsync` | About 200 | 252 to 399; 942 to 3,844 |

The disk's figures cannot rank the changes. `rsync --fsync` took about 3 s in most runs and 1 to 1.5 s in a few, mostly the first of a set. That looks like a cap on the disk's operations, and "before" always ran first.

| One file of 1 GiB | In memory | On disk |
|---|---|---|
| Before | 1,868 | 4,782; 2,697; 2,338 |
| H: the writer hashes on all cores | 1,555 | 1,760; 1,963; 2,451 |
| O: one piece arrives while the last is written | 1,352 | 1,967; 1,776; 2,136 |
| W | | 2,086; 2,381; 2,660 |
| All that were kept | 1,134, without W | 1,875; 1,399; 1,515 |
| `dd` with a sync | 758 to 951 | 473 to 605, and once 3,308 |

## 2,000 jobs at once

On the idle machine, bb921643 confirmed them in 21.9, 20.1 and 21.1 s, and refused none. The mirror had every frame after 32.9, 27.4 and 32.3 s. Receiver and mirror shared one disk, which took about 10 GiB in 60,000 flushes.
An earlier try had been stopped at 200 s, and we took that for a miss. But the script then synced each of its 48,000 inputs before it began to time, and it still spends a minute on 2,000 grants.

## One new file among many

One run each on tmpfs, at e8deee3d, in ms. The target is at most twice the time among a thousand. `get --watch` misses it, and we have not traced that.

| Among | `put` | `share --path --wait` | From `put` until `get --watch` has it |
|---|---|---|---|
| 1,000 | 36 | 368 | 94 |
| 1,000,000 | 61 | 275 | 503 |

## What is left

- If the disk's operations are capped, only fewer syncs can help small files, such as one log that holds their bytes.
- One thread writes and hashes a large file, and the publication hashes it again.

## The floor for synced small files

Measured later, on six idle cores and a disk that other work kept busy. Each figure is one run, in ms.

| 2,000 files of 4 to 32 KiB | Runs |
|---|---|
| 32 local processes that write and rename | 272, 211, 200 |
| The same, with a sync of each file | 1,383, 1,744, 1,732 |
| `rsync -a` | 756, 560, 1,325 |
| `rsync -a --fsync` | 10,145, 9,920, 11,886 |
| `put` | 1,132, 2,477, 3,753 |

So a sync for each file, with no network, hash or version, already takes over twice rsync's median, and the median `put` takes 1.4 times that. The runs are too noisy to say more.
One file of 512 MiB took 2,487, 2,175 and 2,123 ms, where `dd` with a sync took 720, 657 and 1,004. That was not traced further.
