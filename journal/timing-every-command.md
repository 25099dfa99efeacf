# Timing every command

The benchmarks cover reads and refills. A user meets the commands, on inputs that nobody tuned for, so
`scripts/time-commands.py` runs them on small and large ones and checks each answer. Its suite `library`
times the Rust calls directly. [downloads.md](downloads.md) has the work on `get`.

## What stood out

Milliseconds on 32 cores. "Busy" is a load average of 30 to 100, and one run.

| Gap | Before | After | Cause |
|---|---|---|---|
| `grant --path` of one shot in a share of 1 M files (a plain grant: 14 quiet, 19 busy) | 1,052 busy | 25 busy | To check one path it read and rehashed the whole manifest |
| `audit` of 110,000 records | 1,702 busy | 1,118 busy | It built JSON that it did not print |
| `share` of 1 M files | 7,738 busy | 7,056 busy, 4,811 quiet | Not found. The manifest is now hashed on all cores |

The first matters most, as a render farm grants once for each job. We first hashed the manifest on all
cores (527 quiet), which kept the wrong design. A `Catalog` now reads only the checksummed pages that
the scope needs, as a serving peer does. Measuring the whole share still takes about a second.

We expected trouble from delegating to 10,000 devices (about 100 ms) and from the first read of a file
of 100 GB (26 ms, with the command's start, and 18 MiB in the peer). There was none.

## A second round

New inputs: a file of 700,000,001 bytes, 70,000 empty files in one folder, 10,000 of 300 bytes, and 9,000 small ones in 4,086
folders. Milliseconds on five shared cores.

| Gap | Before | After | Cause |
|---|---|---|---|
| `du` of 70,000 files in the mount | 3,626; 4,145; 4,025 | 453; 479; 460 | The kernel chose plain listings, and then looked up each file |
| `get` of the 700 MB file when it is already there, and cached | 113; 111; 122 | 44; 40; 38 | One thread hashed it, as it did a resumed file |
| `get` of 2 GiB over curl's time, on 32 cores | 1.82; 1.23; 1.07; 1.00 | 0.93; 0.66; 0.75; 1.30 | [shared-disk.md](shared-disk.md). The peer got faster between those commits too |

We took up the second because one run needed 1,298 to check a file that it had fetched in 462. That was not the hashing: the
next run of the same code took 214, and from an empty cache the change gains little (136, 133, 151 before; 137, 120, 122 after).

Attributes in every listing have a price: plain `ls` of that folder went from 125, 115, 148 to 341, 363, 342. That is 3 µs a file,
against the 50 µs that a look-up costs.

What did not help:

- **`share`.** Syncing the trees while hashing takes a sync of 9 ms off the end, and keeps a large share's writes steady. But on
  32 cores it ran at 0.87 to 1.02 of `b3sum` 1.2's speed, and before at 0.90 to 1.01. Of its processor time 64% is BLAKE3's wide
  path, 20% is copying from the kernel, and 6% is parents hashed one at a time.
- **Tiny files in `get`.** 10,000 took about 1,750. Preparing 2 or 4 at once, or 16 waiting for the disk, changed nothing, and 8 was
  slower. With no sync at all it was 1,145 to 2,442, and onto tmpfs 812 to 1,171. So hand-offs between threads cost as much as the disk.
- **Tiny files through the mount.** The profile is mostly wake-ups. One reader makes one round trip for each file, and a read of the
  library's alone takes 0.15 ms. A guess would cost a whole unit, so nothing is read ahead. Eight readers copied the
  10,000 files in 925, where one took 2,337 and `get` 1,568. In 4,086 folders they took 3,395, still three times `get`'s 1,104, as the
  folders were listed one by one.

The suite `tools` failed in its second run because a gateway found no majority. We suspected the disk, and then the grantors, but
4,347 starts in a row were clean. The fault was the script's: fsspec reuses an instance with the same arguments, and the relative home
still meant the last run's cluster. That probably also explains one such failure in the first round.

## Small files in one folder

`get` of 2,000 files of 32 KiB took 0.78, 1.28, 1.30 and 1.26 of curl's time in the second round. At `238ee08`, on 32 cores of an EPYC of family 26, it took
1.97, 2.11 and 1.39. We had blamed the sync for each file, which curl does not make. A profile of one run (`perf record -g`) points elsewhere:

| Share of `get`'s processor time | |
|---|---|
| The kernel | 98% |
| Spinning for the folder's lock | 77%, about half to create files and half to rename them |
| `fdatasync` | 6% |
| Creating inodes, with the lock held | 5% |

Another run used 10.7 s of processor time in 0.74 s. And 10,000 tiny files in one folder took 3.2 to 4.1 s here, but 1.6 to 1.8 on five cores, above.
Time asleep in a sync does not show in such a profile. Files had lately been deleted on that
disk, which [makes ext4 hold the lock longer](downloads.md#small-files-and-syncing-again).

So we made threads take turns at a folder, asleep. Milliseconds, taking turns on that machine:

| | 2,000 files of 32 KiB | 10,000 of 300 bytes |
|---|---|---|
| As it is | 678, 803, 692, 619 | 3,327; 3,558; 3,493; 3,110 |
| Turns to rename | 685, 726, 714, 656 | 3,529; 3,438; 3,784; 3,197 |
| Turns to create too (`8068b6b`) | 909, 861, 766, 843 | 4,231; 4,382; 3,976; 4,172 |
| As it is, a second series | 1,304; 536; 598 | 2,713; 3,060; 2,557 |
| 8 files wait for the disk, not 64 | 379, 393, 430 | 2,177; 1,779; 1,908 |

With turns the spinning only moved: 62% of the time was then in `inode_wait_for_writeback`, under `fdatasync`. This ext4 has no journal, so the sync of
a new file also writes its folder, and 64 of them fight over it. Allowing eight is a third faster here, and about level with curl. It was not kept: where
a sync takes 5 ms, as on many real disks, eight would allow 1,600 files a second and 64 allow 12,800. That is arithmetic, not a measurement.
[small-files.md](small-files.md) has what closed the gap.

## Still open

- Sharing 1 M unchanged files again takes 1.5 to 3 s. Half of that was on one thread, building the manifest and finding each file in it.
- `mirror add` hashes what it fetched a second time, to build the trees.
- `Capability::read` of a whole large file takes three to ten times as long as `stream`, as it holds the pieces and then copies them.
