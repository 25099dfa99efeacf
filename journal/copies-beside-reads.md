# Copies and prunes beside reads

## The problem

Twelve mirrors copy 8 GB on the grantors' disk, under 15,000 reads a second (`scenarios/speed/while-copying.toml`). [A bound on unsynced bytes](a-mirrors-first-copy.md) had left the p99 at 58 to 72 ms, where a plain server has 2.3 to 2.6.

The stages of the slowest reads showed two causes.

- **The disk.** Each copy keeps one piece outstanding however far its bound shrinks, so the disk never has a gap. A grantor's sync takes 12 to 33 ms at p99. In the bad runs, 3 to 5% of reads then wait for the log.
- **The cores.** Each mirror copies on 32 threads, and then hashes on one for each core. In the good runs most of the wait was spread over the generator, the client's queue and the network, which is what waiting for a core looks like.

## What was built

Both apply only to work on 64 MiB or more, so that a small new version is not held up.

- **Rests.** Once its bound is at the least, a copy whose sync takes over twice the quickest of that size rests before the next. The rest doubles up to eight times the sync, and lasts 100 ms at most. It shrinks with each good sync. A copy begins with rests, since copies that start together would otherwise never see an idle disk.
- **A lower priority**, niceness 10, for the threads that copy and hash. With 19 a busy render node would hardly copy at all.

## Figures

32 idle cores, with switches in one build. Each figure is one run's p99 in ms, of reads up to 64 KiB. The first five rows are trials, whose rests began 3 ms above the quickest sync of any size.

| Design | p99 | The disk in the first seconds, MB/s |
|---|---|---|
| Neither | 10.8, 11.0 | 1,419, 1,115 |
| A lower priority alone: 5, and 19 | 40, 44 | 1,262, 1,354 |
| Rests alone, of up to 4 syncs | 360 | 1,320 |
| The same, up to 8 and 16 | 7.0, 5.3 | 1,360, 1,233 |
| Rests of up to 8, and priority 5 and 19 | 5.0, 4.1 | 1,509, 1,668 |
| Neither, in turn with the next row | 14.1, 8.1, 53 | 1,156, 1,667, 1,381 |
| **As built** | 4.4, 5.3, 5.0 | 1,531, 1,090, 1,200 |

The disk's speed varies more between runs than between designs, so the rests cost the copies nothing that we could see. The run with 360 ms stalled after its fourth second, and was not traced. A lower priority alone did nothing for the disk.

The rule that was built compares syncs of like size. The trials' rule would have taken a slow disk's own time for a queue, and made a lone copy nine times slower. No hard disk was timed.

## Downloads and prunes

`python3 scripts/bench commands BINARY disk` times a small sync beside each. It takes 0.4 ms at p99 on the idle disk.

| Beside | p99 | Longest |
|---|---|---|
| `get` of 2 GiB | 4.5 | 6.9 |
| One mirror's copy of 800 MiB, and of 4 GiB, from a peer | 4.6, 11 | 5.9, 19 |
| A prune of four files of 1 GiB | 38, 21 | 43, 31 |
| The same, with a commit after each file (the commit "Free a pruned copy's blocks in parts") | 19 | 34 |

That gained nothing that two runs of the plain prune did not differ by, and was taken out. Cutting a large file down in steps might, but whoever still has it open would read a short file.

The copy of 4 GiB took 14 and 11 s with the lower priority, and 2.8 s without. But the first two also followed the writing of their inputs, and the small syncs beside them were three times slower, which a priority does not explain. On a busy machine, in turn, 1 GiB took 4.7, 2.3 and 8.4 s before and 4.2, 4.1 and 4.2 after. So the cost is not settled.

## What stands in the way

- Twice plain is only just met over the whole run: 5.0 against 2.6. The scenario's own target, for seconds 1 to 4, still fails. What is left is spread over all stages, and the plain server is timed with no copy beside it.
- A copy from another peer keeps its fixed 8 MiB and does not rest. One such copy is harmless, as above. Twelve on one disk were not timed.
- A prune still holds a sync up for 30 to 40 ms. Only commands, and the few reads that wait for the log, notice.
- A scrub reads 4 MiB a second, and was not timed.
