# Serving files that are not in the page cache

Every benchmark so far read cached files, but a share is far larger than memory. `bench serve --cold` now reads 4 GiB that are kept out of the cache,
and `scripts/time-nginx.py` gives nginx the same. The machine was shared, at a load average of 30 to 100, and a read cost two or three times what it
does on a quiet one. Only figures in one table compare.

## The trace

A read that missed went to a thread of its own. With 256 connections the peer had 517 threads on one core. Of its time 25% was switching between them,
much of it inside the 19% spent in futexes, and 4% was BLAKE3. Another 24% was the read that *does not wait*: on this kernel it fails, but first it starts the disk.
So the thread often woke only to find its bytes there.

## What was tried

Commit 8964b71 has these behind `COUNTDOWN_TRY_*`. Two runs each. The last column is for 2,000 cached reads a second, beside 32 connections that read cold files without pause.

| Variant | Cold reads of 4 KiB a second | p99 of cached reads, ms |
|---|---|---|
| A thread at once | 8,938; 8,780 | 199, 169 |
| **Let the other connections go first and try again; then a thread** | 10,775; 12,987 | 171, 229 |
| The same with at most 16 threads | 12,154; 11,039 | 971; 1,078 |

A limit on threads probably makes a file's first read, which always needs one, queue behind cold reads. Trying again needs no timer: an idle peer has
no other connections to serve, and takes the thread at once. Only a read whose bytes may be on their way is tried again.

No variant helped the cached readers, because they waited for the processor and not for the disk. A connection's turn ended after it had *sent* 1 MiB, and
cold reads send nothing in their turn. Each now counts as 256 KiB:

| Cached reads, ms | p50 | p99 |
|---|---|---|
| Beside cold readers, before | 93, 103, 102 | 222, 250, 253 |
| After | 33, 32, 30 | 102, 91, 108 |
| Beside readers that saturate the core with cached files, one run | 16 | 28 |

## Result

Reads a second from one core, taking turns, with one read in flight on each of 256 connections. nginx is 1.22.

| Size | Before | After | nginx | nginx with 32 reading threads |
|---|---|---|---|---|
| 4 KiB | 5,139; 7,031; 6,584 | 9,088; 10,451; 10,350 | 7,109; 6,491; 4,043 | 4,928; 5,870; 11,793 |
| 64 KiB | 4,335; 3,666; 4,743 | 4,124; 6,552; 5,709 | 2,796; 3,166; 3,020 | 4,240; 4,503; 3,939 |
| 1 MiB | 741; 438; 564 | 650; 577; 605 | 467; 441; 445 | 287; 546; 374 |

By medians that is 1.6, 1.35 and 1.36 times the better nginx. nginx won two of the nine rounds. The peer reads 16 KiB from the disk for a first read of 4 KiB,
as its stored tree ends at leaves of that size. Cached files, before and after:

| Size | Before | After |
|---|---|---|
| 4 KiB | 81,804; 113,568; 82,060 | 116,574; 92,253; 101,348 |
| 64 KiB | 24,625; 22,872; 18,074 | 25,735; 23,286; 17,413 |
| 1 MiB | 1,694; 1,601; 1,855 | 1,657; 2,067; 1,707 |

## A wrong measurement

The first benchmark dropped every file from the cache each 50 ms, with 8,192 reads in flight. Pages were then dropped between a read's start and its retry,
so the peer read them twice, and retrying looked no better than a thread. The count of bytes read from the disk gave it away: 32 KB a read, not 16. The reader now drops each range after it has it.

## Still open

The read that does not wait starts the disk on the serving thread. We expect that to block once the disk's queue is full, as hundreds of cold reads on a spinning disk would make it.
[A throttled disk later showed that](bugs/cold-reads-hold-cached-ones.md), and it is mended there.
