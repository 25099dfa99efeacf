# A slow disk holds up a peer's cached reads

Area: serving. State: open.

## Found by

[The journal expected it](../cold-reads.md#still-open). A loop device on a file that `bindfs` throttles then showed it.

## How it shows

With 280 reads of 1 MiB waiting for a disk of 20 MB/s, another job's read of a cached file took 3.1 and 4.8 s from a peer with one core. Beside a fast disk it took 0.1 s.
With 32 cores and 40 MB/s, up to 16 threads were stuck, and the others served the cached file within 0.1 s.

## Cause

A read with `RWF_NOWAIT` starts the disk before it fails. With the disk's queue of 128 requests full, the serving thread sleeps in `blk_mq_get_tag`.

## Fix

The peer counts the requests that its reads have waiting for a disk. From 32 on, which is a SATA disk's queue, a serving thread asks `cachestat` before it reads, and leaves what is not cached to a thread of its own.
Below that nothing changes, so a cached read pays one load of a counter.

| Option | Verdict |
|---|---|
| Always ask first | Not built. It adds a call to every read, and loses the early start of the disk, which [gained a third](../cold-reads.md#what-was-tried) |
| A thread for every read | It [was slower](../cold-reads.md#what-was-tried), and a limit on those threads made cached reads wait a second |
| Ask only behind a backlog | Chosen |

## What is left

These come from reading the kernel, and were not run. Where `cachestat` does not answer, every read behind a backlog takes a thread, and past 512 such threads cached reads wait again.
A serving thread can still sleep once if another process has filled the queue, or if a cached page sets off the kernel's read-ahead.

## Test

`tests/cli/frozen_disk.rs` stops the disk outright, so it needs no limit on time.
