# A mirror's first copy, and the syncs behind it

## The problem

A device that already has a share's files, and becomes its mirror, copies them into its store. That had taken twice as long since 0.6, and reads suffered meanwhile. For each byte it did this:

1. One thread synced the source, dropped it from the page cache, and hashed it from the disk. Those were the files that readers were being served from.
2. 32 threads copied, with no bound on what was not yet synced. A grantor's sync on that disk waited behind it all.
3. Each copy was dropped from the cache and read from the disk again, for its tree of hashes.

The limit is one write of the bytes. `dd` with a final sync wrote as much, 2.7 GB, in 1.5 to 1.8 s.

## What was built

A file is copied, synced, hashed from the page cache, and only then named. A source with other bytes now costs a write, and the next source is tried.
No sync went. The two reads from the disk guard against [pages whose write failed](failed-syncs.md), but this process has seen its own sync of the copy succeed, and does not rely on the source at all.
Objects that an earlier attempt left are still read from the disk, and are now kept rather than copied again.

The bytes that are written and not synced are bounded. The bound starts at 256 KiB, grows to 8 MiB, and halves whenever a sync takes 10 ms longer than the quickest.

## Figures

32 cores, builds in turn. *Alone* is one mirror with 3,200 files. The rest is `scenarios/speed/while-copying.toml`: 12 mirrors copy 8 GB on the grantors' disk, under 15,000 reads a second.

| Design | Alone, s | A small sync at p99, ms | Reads late or refused, % |
|---|---|---|---|
| Before | 5.9, 6.5, 6.2 | 639, 500, 705 | 60, 55, 47 |
| One pass, and a fixed 8 MiB (the commit "Copy a mirror's own files in with one write and no read from the disk") | 2.1, 2.1, 2.1 | 369, 229, 48 | 66, 52, 0.9 |
| The same, on a later build and a host that took its processors away | | 541, 209, 934 | 72, 20, 81 |
| **A bound that follows the syncs**, in turn with that | 2.8, 2.7, 3.0 | 35, 152, 45 | 0, 11, 0 |

The wrong guess was that a download's 8 MiB would do. Twelve copies queue 96 MiB, and a sync is several trips through that queue.
The copy alone is 1.3 times the limit with the fixed bound, and 1.7 with the moving one. Those two were timed on different hosts, so the price is not known exactly. On a hard disk it should be higher, and was not measured.

## What stood in the way

[Rests between syncs](copies-beside-reads.md) have since mended this.

The aim was twice a plain server's p99 during a copy. **It is missed: 58 to 72 ms in the two good runs, against about 4 once the copy is over.** Nearly all of that is the stage `units`: reads that wait for a commit, whose sync takes 35 to 45 ms.
Each mirror still keeps one piece of up to 1 MiB outstanding, so the queue cannot shrink further. The next things to try are a pause after a slow sync, and fewer reads that wait for the log.

- A copy from another peer still has the fixed 8 MiB, in `crates/copies/src/transfer.rs`. It should get the same rule. It was not timed here.
- A scrub reads past the page cache at 4 MiB/s, and a prune does not hold the share's lock against reads. That is from reading the code, and neither was timed beside reads.
