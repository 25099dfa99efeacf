# Timing mergers

Release 097e837 (old) and 1618ee5 (new) were timed alternately, three runs each, on an otherwise idle virtual machine of 32 AMD EPYC cores.
Each used its own programs and scripts. The commands are in [the performance page of that release](performance-before-on-demand.md). Waits are in ms, and *late* is over 200.

Mergers end the collapse at the full load, and do not reach its p99 of 7 ms. The model still collapsed at twice that load and with hopping agents, until [the changes at the end](#after-the-forecast).

## The host

A run is one pass through the experiments below. The host's wait is how long the machine's cores, summed, waited for the host's. The new runs waited
much longer, but they also did more work and had two more experiments each. The wait is not known for each experiment.

| | Old | New |
|---|---|---|
| Length, s | 79, 78, 78 | 194, 192, 161 |
| CPU, s | 735, 729, 699 | 2,058; 1,925; 1,395 |
| The host's wait (`vcpu_wait_s`), s | 3.7, 4.4, 3.4 | 107, 40, 38 |

## Old against new

| Command | Figure | Old | New |
|---|---|---|---|
| `model 6` | Reads missed, of 3.89 M | 3,310,718; 3,413,410; 3,464,588 | 0, 0, 0 |
| | Read p50 | Missed | 6.40, 5.25, 3.33 |
| | Read p99 | Missed | 29.7, 25.6, 15.9 |
| | Longest wait | Missed | 94, 88, 61 |
| | Refill p99 | 19,399 in each | 16.9, 13.6, 11.5 |
| | Late or refused | 99.95%, 99.98%, 99.98% | None |
| | A new job's first reads, p50; p99 | Not printed | 24.6, 25.1, 22.5; 62, 53, 40 |
| | The generator's lateness, p99 | Not printed | 4.0, 3.6, 2.2 |
| | Packets a second at the leader | 13,422; 13,380; 13,364 | 8,843; 9,607; 10,009 |
| | At all mergers | | 39,344; 42,737; 44,791 |
| | Verdict | Void, fail, fail | Pass, pass, pass |
| `refill` | Thousands a second | 749, 872, 749 | 1,047; 958; 1,035 |
| | p50; p99 | 25, 21, 25; 68, 57, 65 | 18, 20, 17; 42, 46, 41 |
| `refill --rate 100000` | p50 | 4.4, 5.0, 4.8 | 2.6, 2.9, 4.4 |
| | p99 | 15.2, 18.9, 17.0 | 12.7, 13.6, 15.6 |
| | Batches that were merged | | 86%, 91%, none |
| `bursts 1`, 10 s | Read p50 | 0.94, 0.91, 0.96 | 1.01, 1.12, 1.02 |
| | Read p99 | 2.17, 2.24, 2.24 | 2.50, 2.88, 2.43 |
| | Refill p99 | 0.91, 0.91, 0.91 | 1.12, 1.31, 1.12 |
| | The generator's lateness, p99 | Not printed | 0.53, 0.62, 0.53 |
| | Verdict | Pass, with no miss | Pass, with no miss |

The small cluster is slower in every run, by 0.2 to 0.6 ms at p99. That was not traced. Its scenario starts no new jobs, so the target
for their first reads was not measured there.

## The new code alone

Each is one run of the model. The faults come at 20 s, in the surge, and last 2 s.

| Change | In run | Missed | Read p50; p99 | Refill p99 | Late or refused | The generator's lateness, p99 | Packets a second at the leader; at mergers | Verdict |
|---|---|---|---|---|---|---|---|---|
| `hopping-sixth.toml` | 1 | 2,411,749 | Missed | 14,942 | 98.4% | 279 | 7,624; 35,846 | Void |
| `--weight 12` | 1 | 3,784,407 | Missed | 19,399 | 99.96% | 5.1 | 6,942; 150 | Void |
| All mergers killed | 2 | 0 | 4.9; 94 | 80 | 0.054% | 7.0 | 9,633; 41,952 | Pass |
| The leader paused | 2 | 0 | 4.0; 369 | 303 | 3.0% | 27 | 7,276 and 4,172 at two leaders; 42,824 | Void |
| `COUNTDOWN_MERGERS=never` | 3 | 0 | 32; 328 | 319 | 2.7% | 28 | 14,067; 0 | Void |

- Both collapses began in the warm-up, which missed 617,282 and 825,444 reads. Neither was traced.
- At weight 12 the mergers passed almost no packets after the warm-up.
- With hopping agents the generator was far behind, so this machine may be too small for that load.
- The number of mergers killed was not kept, so only the slower reads show that any were. Nor were the stalls around each fault kept. The longest waits were 319 with mergers killed and 950 with the leader paused.
- Without mergers the new code misses nothing at the full load. Mergers take the p50 from 32 to 3.3, in the same run.

`refill --rate 100000 --surge` ran once, in run 3. Its peak was 1,056,503 refills a second. Asked for 3,169,509, the group served 1,001,854 (95%),
with a p50 of 3,279 and no election. Five revocations took 49 at p50 and 59 at most. The p99 was 20.5 before and 11.4 after.
Only 10% of the batches were merged in the surge, against all of them before and after.

## The two collapses again

| Code | Load | Reads missed of 3.9 M | The generator's lateness at p99 | What the leader did |
|---|---|---|---|---|
| `9213299` | `--weight 12` | 3.80, 3.83, 3.85 M | 113, 3, 30 | Appointed two mergers, and seated almost nobody |
| `45d8358` | `--weight 12` | 0.15 M | 344 | Seated all within six seconds |
| `9213299` | `hopping-sixth.toml` | 3.14, 2.85 M | 541, 352 | Seated all at once |
| `45d8358` | `hopping-sixth.toml` | 2.60 M | 623 | The same |
| `9213299` | `--weight 6` | 0, with a p99 of 27 | 4 | The same |

The runs of `45d8358` were on a machine that had just been busy. The first collapse was the rule for who is busy (`adbf4b9`; [the ladder](ladder.md), 11).
The second is not the leader's packets: its round trip stayed under 5 ms at the median. Nearly every read waited for a logged refill, so the leaves were parked from the start, and the readers' machines were behind as well.
Which of those came first is not known. An 8 s cut of that load had no miss and a p99 of 20 in the [trials](mergers.md#settings-that-were-tried), when a member had four batches in flight and the
client's waiting reads did not yet take turns. Those two changes are the first to try.

## After the forecast

`a8b4632` against `0b901a1`, which has [the forecast's changes](forecast.md), alternately. The host's waits were 21, 178 and 126 s before, and 44, 88 and 151 after.

| Load | Figure | Before | After |
|---|---|---|---|
| `hopping-sixth.toml` | Reads missed | 2.10, 2.51, 2.82 M | 0, 0, 0 |
| | Read p99 | Missed | 20, 59, 17 |
| `--weight 12` | Reads missed | 3.83, 2.39, 3.82 M | 0, 0, 0 |
| | Read p99 | Missed | 26, 19, 39 |
| `model 6` | Read p99 | 15, 19, 33 | **32, 38, 35** |
| | An advance's p99 | 12, 14, 18 | 12, 14, 10 |
| | The generator's lateness at p99 | 1.7, 2.4, 4.4 | 4.4, 7.0, 6.3 |
| | Packets a second at the leader | 10,029; 9,432; 8,951 | 7,405; 6,951; 7,378 |
| The leader paused | Late | 2.4, 4.2, 2.5% | **2.4, 4.5, 7.5%** |
| | The generator's lateness at p99 | 26, 56, 25 | 56, 100, 131 |
| `bursts 1` | Read p99 | 2.50, 2.62, 2.43 | 2.56, 2.69, 2.50 |
| `refill --rate 100000` | p99 | 13, 11, 13 | 13, 13, 14 |

Both collapses are gone. Two rows are worse, with a later generator each time and advances that are no slower. So the readers' machines were behind, but why was not traced. Other changes to the client came in between.

## Against the release with vouchers

`8d05549` against `e2681df`, alternately. The host's waits were 3.5, 2.6 and 2.5 s in the old runs of 63 s, and 136, 221 and 42 in the new ones of 276. No run missed a read.

| Load | Figure | `8d05549` | `e2681df` |
|---|---|---|---|
| `model 6`, with nothing added to a sync | Read p50 | 0.69, 0.70, 0.69 | 1.9, 3.7, 1.3 |
| | Read p99 | 22, 14, 14 | 15, 24, 11 |
| | Refill p99 | 25, 21, 22 | 10, 14, 9.5 |
| `refill` | M a second | 1.65, 1.64, 1.71 | 0.92, 0.94, 1.02 |
| `refill --rate 100000` | p99 | 12, 13, 12 | 11, 11, 13 |
| `model 6` | Read p99; the generator's lateness at p99 | | 26, 20, 13; 3.7, 2.9, 1.7 |
| `hopping-sixth.toml` | The same | | 16, 36, 16; 1.3, 2.8, 1.3 |
| `--weight 12` | The same | | 17, 40, 15; 2.4, 5.1, 2.0 |
| All mergers killed | The same | | 74, 107, 44; 10, 22, 3.1 |

So the p99 is level with vouchers, which could be forged, and the median and the peak are behind. The worse p99 of `model 6` in the last section did not last; [reads had since become cheaper](cost-of-a-read.md) for the client.
