# Reads that go on

## The problem

At fd4c3a65 the peer was within twice its floor, and the tools were not. A scattered typical read averages 36 kB. It took 189 kB through the mount, 69 through the gateway and 151 through Python. Each tool had its own way to take a read for the start of a stream:

| Tool | Took for a stream |
|---|---|
| The mount | Any read in the same or the next block as any of the last 4,096 |
| All three | Any read of 256 KiB, and any range that crossed the end of a block |
| Python | Every read, as it asked for its whole buffer, and then for the rest of the block |

## The rule

A read goes on from another only if it starts within 256 KiB of that one's end. It fetches its own range, in two parts at once if it crosses a block's end. Whole blocks are for a file's start, a read that goes on from a whole block or from two parts, a request of over 1 MiB, and four reads in a row, or two over a long link. It is in `pipeline/parts.rs`.

Parts still come out of [the sixteenth](scattered-reads.md), so a count from `--passes` is as safe as it was. A stream that starts after a seek now spends up to three units more on parts, or eleven if it reads 128 KiB at a time on a LAN.

## The kernel makes several reads of one

This took three tries, as kernels differ. Figures are bytes sent for each wanted one, through the mount, by one thread.

| A stream is | Linux 7.3 | The benchmark machine's kernel |
|---|---|---|
| As at fd4c3a65 | 5.1 to 5.2 | |
| 1.25 MiB in a row | 2.0 | |
| Four reads in a row | | 3.1 |
| Four reads, where a piece of exactly 128 KiB counts a third | 2.1 | |

We first assumed that every read comes in pieces of 128 KiB. A trace showed that Linux 7.3 sends up to 1 MiB at once, and then reads two more MiB ahead of it. We then counted reads in place of bytes, and the other machine's figure suggests that its kernel does send pieces.

**The kernel alone asks for 1.5 times what the program wants**: 53.8 kB for each read, by `strace` of the mount. So the target of 1.2 is out of a mount's reach with these reads. Direct I/O would give exact ranges, and lose the page cache and `mmap`. It was not tried.

First blocks add 0.16, and **the last 0.4 is not traced**. We guessed that reads which overlap in time were counted twice towards a stream. They were, but mending that changed nothing. [A later entry](tools-beside-their-floor.md#streams-that-had-broken-off) found most of it.

## What the rule cost streams, and how that showed

- A test of exact counts failed twice in ten runs, with 6 units for 5. A stream's read had overtaken the one at its block's start, and fetched a part. A run from a file's start is a stream again once it has passed 256 KiB.
- At 40 ms and 1 Gbit/s, one reader of a file or of frames had the same speed and units as before, through the mount, the gateway or Python. Four threads that each began inside one file fell from 91 MB/s to 80, in two runs of a debug build. So two reads in a row now make a stream over a long link. That was not timed again.

## Then the threads

With the bytes gone, 16 readers slept 10.6 times for each read in the gateway. With a heap for each thread they slept 1.5 times. All threads had [one heap](one-allowance-for-a-device.md), so that a block that one frees serves another, and they queued for its lock.

| Reads a second, 16 threads, single runs on 32 idle cores | Mount | Gateway |
|---|---|---|
| One heap, a worker for each of 22 cores | 7,023 | 6,849 |
| Allocations under 8 KiB from mimalloc | 9,231 | 8,665 |
| And 8 workers, which was kept | 10,217 | 10,832 |
| And 4 | 10,970 | 10,809 |
| And 2 | 8,134 | 8,771 |

mimalloc costs each job 3.5 MiB, so servers stay without it. A heap for each thread was rejected, as the process then takes up to three times its cache.

The gateway read its record of parts on another thread for every request. It now keeps the rows, and asks the kernel from memory whether the two files have changed. A trial of that alone saved 22 to 31% with one caller.

Python polled before each call of its socket, and each call hands the interpreter to another thread. The kernel keeps the time limit now.

## Against release 0.7

`scripts/bench node`, three runs each in turn, on 12 cores of a machine with a load of 70 to 100. Medians, with the ranges. There is no such comparison on idle cores yet.

| | Reads a second: 0.7 | Now | Bytes for each wanted one: 0.7 | Now |
|---|---|---|---|---|
| Mount, 1 thread | 1,722 (1,684 to 1,790) | 2,403 (2,277 to 2,471) | 5.04 | 2.12 |
| Mount, 16 | 6,603 (6,462 to 7,219) | 7,038 (6,920 to 7,178) | 3.20 | 1.99 |
| Gateway, 1 | 2,008 (1,811 to 2,199) | 2,680 (2,506 to 2,713) | 1.98 | 1.12 |
| Gateway, 16 | 5,865 (5,325 to 5,910) | 7,207 (6,838 to 8,048) | 1.67 | 1.15 |
| Python, 16 | 1,802 (1,760 to 2,150) | 3,683 (3,647 to 3,979) | 3.21 | 1.18 |

**Only Python meets the goal of twice the rate**, and the mount's gain with 16 threads is within the noise.

## What stands in the way

| Row | Measured | Why |
|---|---|---|
| The mount and the gateway | A profile with 16 threads has wake-ups at 22 to 26%, copies at 6 to 8% and BLAKE3 at 4 to 8%. Nothing else passes 4% | Each read wakes its caller's task, the connection's task, and the caller's again. Only three or four cores are busy, so the one task of a connection is the likely limit. That was not shown |
| Python | About 160 calls and 200 µs of the interpreter for a read, on a busy machine. Keeping the gateway takes 30% of that, and HTTP 25% | Threads share the interpreter, so only fewer calls or native code would help |
| `get` of 100,000 small files | 17.5 s, where rsync and `sync` took 6.2, in one run each. `fdatasync` is 19% of its processor time, and waking the 64 threads that call it up to 14% | It syncs each file before it names it, and rsync syncs once. One `syncfs` for a group would wait for every other writer on that disk. It was not tried |
| `find -ls` of those | 1.9 s on idle cores, and 0.6 s on the disk. Nothing was changed for it | A fifth of the mount's time is BLAKE3 of short inputs, such as proofs of rows, inode numbers and records of dates |

[A later entry](tools-beside-their-floor.md) follows these rows on idle cores.
