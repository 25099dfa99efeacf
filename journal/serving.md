# Serving: hash every read, cache the bytes, or remember a print

## The problem

A peer sends only bytes that it has verified, and serves files that anyone may change underneath it. The first version
(`c4b587a`) hashed on every read: whole 16 KiB leaves with BLAKE3, then a path of stored hashes up to the root. At
4 KiB that is a `pread` of four times the bytes, two more for the tree, and more time in BLAKE3 than in TLS. It did 55,000
reads a second on a core where nginx, which checks nothing, did 91,000.

## Options

One core, cached data, best of 200 (ns):

| | 4 KiB | 16 KiB | 64 KiB |
|---|---|---|---|
| BLAKE3 | 1,717 | 2,172 | 7,739 |
| GMAC (AES-GCM with nothing to encrypt) | 244 | 766 | 2,729 |
| AES-GCM, as TLS uses it | 359 | 1,074 | 3,981 |

1. **Hash on every read** (`baseline`).
2. **Cache verified bytes** (5d9e28f). No system call on a hit. A byte of memory for each byte served, beside the page
   cache's own copy, and a changed file goes unnoticed until it is evicted.
3. **Remember a print** (f858744). Verify a leaf with BLAKE3 once, and keep a GMAC of each block under a key that never
   leaves the process. Later reads come from the file and must match the print. Checked tiles of the tree stay in memory, so
   a proof is only copied. It takes 2.4% of the bytes served. A CRC would be faster still, but someone who can write to the
   folder could match it; a secret 128-bit universal hash weakens nothing.

`bench serve` on one core of an idle 8-core virtual machine, reads a second. Single runs, which vary by about 20% there.

| | 4 KiB | 64 KiB | 1 MiB |
|---|---|---|---|
| nginx with signed URLs, the better of two load tools | 91,467 | 24,139 | 1,805 |
| 1. Hash every read, 3 s | 55,296 | 19,369 | 1,698 |
| 2. Bytes, first 5 s | 102,621 | 20,041 | 1,662 |
| 2. Bytes, 15 s | 180,413 | 25,053 | 1,779 |
| 3. Prints, first 5 s | 120,261 | 24,305 | 1,608 |
| 3. Prints, 15 s | 128,701 | 29,422 | 1,624 |

## What we chose

Prints. Bytes win at 4 KiB once 1 GiB of cache has filled, and nowhere else by more than the noise. A share is far larger than
memory, and a laptop that serves should not give up a gigabyte. With prints, 128 MiB covers 5 GiB of files.

## Wrong guesses

- **That a cache of bytes would win easily.** Filling it was its main cost: 17% of the profile was the kernel zeroing new
  pages. And copying from cold memory costs about what `pread` from the page cache does.
- **That hashing was the limit at 1 MiB.** All three options are level there. `writev` is 53% of the profile, since on loopback
  the sender also runs the receiver's TCP and wakes it. TLS is about 12%, prints 9%, and `pread` 8%. The target of 1.5 times
  nginx leaves 370 µs for a read, and the kernel and TLS alone take about that. We found no way round it.
- **That socket settings would help.** Cubic for BBR, no cap on unsent bytes, flushes of 512 KiB, and 1.2 MB encrypted for
  each write: over three runs of each, no range was clear of the default's.
- **That one cache for the process, keyed by file hash, was simplest** (e1c2c57). A test caught it: one library's good
  tree hid damage to another's. It was slower too, as each lookup was several cache misses. The checked tiles now hang off
  the open file.
- **That yielding after every 128 KiB was free.** It cut p99 at 64 KiB from about 300 to 150 ms under saturation, but the rate fell
  to 20,000-22,000. A connection now yields after each MiB.

## Smaller things that the profile showed

| Cost | Change |
|---|---|
| Finding the path in the manifest, 6% at 4 KiB | A holder that knows the file's entry is answered from the open file alone |
| `statx` on every read, to notice a removed file, 10% | At most every 100 ms for such a holder. The bytes are still checked every time |
| Each of 256 connections had its own cold write buffer | One for each thread |
| rustls asks the kernel for 4 KiB at a time | A 128 KiB read below it, also one for each thread |

mimalloc was tried in place of the system's allocator. Side by side on a busy machine it served 65,453 and 72,903 reads of 4 KiB
a second against 57,466 and 63,357, and showed no clear gain at 64 KiB. It also took an idle peer from 14 to 26 MiB, where
the target is 20, so only the lab uses it.

## Later

[serving-speed.md](serving-speed.md) has what came next: another kind of print, and a way round the limit at 1 MiB after all.
[threading.md](threading.md) compares the shared runtime with a thread for each core.

## A tail at saturation, and a wrong guess about it

Timed against `baseline`, the rate was up but the benchmark's p99 at 64 KiB had gone from 0.6 s to 1.5-1.9 s, and at 1 MiB from 1.3 s to
1.9-3.9 s. We guessed that refills were queueing behind 256 busy connections, and gave them a thread (6ad5fb9). Over three
alternate runs p99 at 64 KiB fell from 1,847, 1,510 and 584 ms to 1,002, 305 and 318, for about 10% of the rate at that size,
and with no change at light load. We kept it.

But waits of 4 s remained at 1 MiB, and two runs in six lost a connection to a reset. The likelier cause was a change made for
the grantors: handshakes take turns, eight to a round of the scheduler. A saturated peer's round takes a quarter of a second, so the
benchmark's last connections would wait for seconds and meet the 5 s limit on a handshake. A step now waits at most 250 ms
for its turn (042d521). In three more runs there was no reset, and p99.9 at 4 KiB fell from over 1 s to 230-270 ms.
So the thread may have deserved less of the credit than we gave it; it was not timed again by itself.

One run in that series also ended with SIGSEGV while the peer was stopping. aws-lc clears every thread's state at exit and asks
that no thread is running then, which we did not ensure. The command now skips exit handlers (186473f). The crash did not recur
in 42,000 short commands on the old code, so that cause is inferred, not shown.
