# A download beside a grantor

The hostile scenario once failed `refill_wait` at 803 ms while a mirror repaired itself on the grantors' disk
([final-audit.md](final-audit.md)). Nobody had timed the syncs. The suite `disk` of `scripts/time-commands.py` now does: it
writes and syncs 4 KiB every 2 ms beside a download.

On the virtual machine's own disk, which took 4 to 7 GB/s, the longest sync was 9 ms. So we made a slow one: ext4 on a loop
device, over a FUSE file that sleeps for each write, at about 140 MB/s. There the longest was 954 ms. Starting each block's
write-back early had not bounded anything: it fills the disk's queue, and a sync waits behind all of it.

## Variants

Commit 9d45018 has them behind `COUNTDOWN_TRY_*`. Milliseconds for `get` on five shared cores, taking turns. The 2 GiB runs
had 3 s between them, and were then slower for every variant that keeps the file cached.

| Variant | 800 MiB, slow disk (one run) | Longest sync beside it | 2 GiB, fast disk |
|---|---|---|---|
| Before: write-back started at once, one sync | 5,505 | 954 | 5,111; 3,894; 4,028 |
| **At most 8 MiB unsynced** | 6,073 | 53 | |
| The same, write-back started at once | 5,932 | 54 | 2,096; 2,322; 2,371 |
| The same with 16 MiB | 5,748 | 105 | |
| 8 MiB and `O_DIRECT` | 6,176 | 58 | 1,074; 1,070; 1,103 |
| **8 MiB, and pages dropped after each sync** | | | 1,021; 1,096; 1,140 |

The bound costs a slow disk up to a sixth more time. Blocks of one file share syncs, and a failed sync is remembered, as the
kernel reports it only once.

We expected more syncs to slow a fast disk, and they did not. The old code spent 12 to 15 s of processor time on that file,
and the kept one 2 s. Our reading is that new pages for the cache are dear in a virtual machine, and that 16 writers spun
on the file's lock meanwhile. Dropping pages was as fast as `O_DIRECT` and needs no alignment, so files of over 256 MiB do
that. A mirror keeps its pages, because it hashes them next.

## Before and after

The suite on the slow disk, at 582f176 and 56fe61e in turn. Milliseconds.

| | Longest sync before | After | Time before | After |
|---|---|---|---|---|
| `get` of 2 GiB | 401; 329; 381 | 57; 58; 48 | 15,066; 15,154; 14,160 | 15,833; 15,576; 15,411 |
| `get` of 100 x 8 MiB | 339; 332; 325 | 55; 56; 56 | 5,845; 5,697; 5,530 | 6,788; 6,292; 6,317 |
| `mirror add` of the same | 172; 244; 253 | 109; 108; 110 | 6,214; 6,144; 6,144 | 6,988; 7,040; 6,779 |
| `get` of 2,000 x 32 KiB | 21; 20; 21 | 25; 22; 21 | 1,124; 1,122; 1,122 | 1,324; 1,122; 1,105 |

## What this does not show

The mechanism is confirmed: the old code held syncs for 0.2 to 1 s. That it caused that one failure is still an inference.

We hoped to show it with the scenario itself on the slow disk. But there it fails `refill_wait` from its first second,
before any repair: p99 was 6.2 s in three runs before the change, and 6.2 to 7.5 s after, on 32 cores. A refill takes about
10 ms on that disk, and the waits grow steadily until the revocation, so hostile readers seem to ask for more than 64 a round
trip. Grantors still need a disk that syncs quickly.
