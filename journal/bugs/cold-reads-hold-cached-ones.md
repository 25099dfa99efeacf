# A slow disk holds up a peer's cached reads

Open.

## Found by

[The journal expected it](../cold-reads.md#still-open). A loop device on a file that `bindfs` throttles then showed it.

## How it shows

With 280 reads of 1 MiB waiting for a disk of 20 MB/s, another job's read of a cached file took 3.1 and 4.8 s from a peer with one core. Beside a fast disk it took 0.1 s.
With 32 cores and 40 MB/s, up to 16 threads were stuck, and the others served the cached file within 0.1 s.

## Cause

A read with `RWF_NOWAIT` starts the disk before it fails. With the disk's queue of 128 requests full, the serving thread sleeps in `blk_mq_get_tag`.

## Why it is left

No fix was built, for lack of time. Asking the kernel first what is cached adds a call to every read. Giving every read a thread [was slower](../cold-reads.md#what-was-tried), and a limit on those threads made cached reads wait a second.

## Test

`scripts/known-bugs/sharing/cold-reads-hold-cached-ones.py`.
