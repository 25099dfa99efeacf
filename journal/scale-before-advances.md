# Scale before advances

**Replaced.** The current figures are in [docs/scale.md](../docs/scale.md).

This was the scale page of release 8d05549. Peers then spread their batches over all three grantors. The scenario files that it names are at `097e837`.

On 200 machines, one group of three grantors carried the whole cooperative's requests: 29,700 devices, 2,000 agents, and **1.1 million reads a
second for three minutes, with a surge to 1.6 million**. None of 217 million was missed. But those reads were cut to 1 KiB so that the machines could
carry the bytes, and their p99 was 37 ms against a target of 10. With the typical mix, the largest run that held is 362,000 reads and 10 GB a second.

None of these runs delivered a wrong byte, or served a leaf more than 8 reads after a revocation. Counts ran out in two of them, and none was overspent.

## The machines

Virtual machines with AMD EPYC processors: 2 cores each, and 8 for a grantor. Their network is a tunnel that runs on their own cores,
with a round trip of 1 to 2 ms. Processors differ by up to a factor of two. Each figure is from one run at `0ec9f82`, unless it names another commit.
Later code differs in how peers [pace their batches, top up their lines and treat distance](../docs/architecture.md#a-refill).

## The cooperative

Render agents read 300 to 800 times a second each, with a surge of 1.46 times, while jobs are delegated and revoked. All 27,400 laptops join at
every size. Waits are in ms, for reads up to 64 KiB, and include the surge.

| | [`cooperative-50`](scale/cooperative-50.json) | [`cooperative-200`](scale/cooperative-200.json) | [`group-200`](scale/group-200.json) |
|---|---|---|---|
| Reads | Typical mix | Typical mix | 1 KiB |
| Machines; cores | 50; 118 | 200; 418 | 200; 418 |
| Servers; render agents | 20; 140 | 100; 595 | 336; 2,000 |
| Seconds, after the warm-up | 22 | 42 | 180 |
| Fault | None | The leader loses its cable and power in the surge | None |
| Reads a second, surge included | 86,800 | 361,900 | 1,206,000; 1,601,000 in the surge |
| GB delivered a second | 2.4 | 10.2 | 1.3 |
| Entitled reads missed | 0 of 1.9 M | 0 of 15.2 M | 0 of 217 M ¹ |
| Wait p50, p99, p99.9 | 1.8, 9.2, 34 | 2.1, 15.9, 54 | 1.6, 37, 59 |
| A plain range server's ² | 1.7, 14.6, 35 | 1.9, 13.8, 30 | Not run |
| Refills a second; their p99 | 4,800; 7.6 | 22,000; 46 | 92,000; 50 |
| Reads a second for each busy serving core | 30,300 | 26,500 | 52,200 |
| Median machine's CPU, from outside | Not read | 63% | 70%; 79% in the surge ³ |
| Most reads by one leaf after a revocation | 0 | 0 | 8 |

¹ It starts at full rate from cold, and missed 278 reads in its first two seconds, which are part of the warm-up.
² The same schedule's first 15 or 18 s, with no surge or fault, for reads of all sizes. Ours for all sizes had a p99 of 10.5 and 16.9.
³ From a run at `5e930fb`. Each CPU figure is an average over about half a minute, tunnel included.

![Rates of group-200](scale/rate.svg)
![Waits of group-200](scale/wait.svg)

| Target at full size | Result |
|---|---|
| 1,000 machines, with the typical mix | **Not run.** The largest is [639 machines](scale/cooperative-639.json), at `3cf4cb4`: about 31 to 45 GB delivered a second for 100 s, and then a collapse of the kind that `stall-200` tests for |
| 1.1 M reads a second for 3 minutes, with a surge to 1.6 M | Met with reads of 1 KiB. For the typical mix on about 640 machines it is an estimate |
| p99 within 10 ms, p99.9 within 50 | Met on 50 machines. **Missed** on 200, where the plain server's p99 misses too |
| Reads for each serving core within 20% of the 50-machine figure | Met on 200 machines: 12% less |
| The three failures | Every check passes, on 200 machines and under about a quarter of the full load. **Not run** under all of it |
| Refill p99 within 20 ms in the storm | **Missed:** 25 to 33 ms by the second, at 160,000 refills a second |
| Refill p99 within 200 ms around the leader's power loss | Met: 66 ms at 480,000 reads a second. It was also 66 at 1.6 M, at `5e930fb` |

At full load the tail is the refills', and their limit here is the packets that a grantor's machine can pass.
[The journal](scale.md) has each bottleneck, and what was tried.

[On one shared machine](scale/cooperative-1.json), an earlier version served all 30,000 devices of `scenarios/cooperative.toml` 25,000 reads a second with no miss. Its p99 of 152 ms is void, as the generator ran late.

## The pacing of batches

`76d0546` against `fdcc58a`, whose pacing is that of the runs above. The two took turns on the same 18 machines of 2 cores. Every run is shown, and passed
every check with no read missed. Waits are in ms.

| Load | Figure | `fdcc58a` | `76d0546` |
|---|---|---|---|
| `storm-18`: 180 peers, 44,000 reads and 29,000 refills a second ⁴ | Read p99 | 57, 61, 61 | 41, 43, 47 |
| | Refill p50 | 23, 24, 24 | 16, 18, 15 |
| | Refill p99 | 54, 54, 58 | 36, 40, 40 |
| | TCP segments a second at all grantors, thousands | 163, 159, 159 | 131, 122, 141 |
| The first 13 s of `power-cuts`, with no fault: 20 peers, 11,600 reads a second | Read p99 | 24, 23, 18 | 18, 20, 17 |
| | Refill p50 | 7.3, 7.3, 6.3 | 7.6, 8.4, 7.6 |
| | Refill p99 | 25, 24, 20 | 19, 22, 19 |

⁴ The generator ran 9 to 14 ms late at p99 in all six runs, which counts in the reads' waits.

`group-sixth` is a model of `group-200` [on one machine](../testing/docs/lab.md#many-machines-on-one), with `--packets 75000 --weight 6 --seed 7`. The two took turns on a quiet
host of the [slow kind](performance-before-advances.md), and every run passed with no read missed.

| Load | Figure | `fdcc58a` | `76d0546` |
|---|---|---|---|
| `group-sixth`: 200,000 reads a second | Read p99 | 27, 31, 28 | 12, 13, 18 |
| | Read p99.9 | 39, 45, 41 | 22, 21, 29 |
| | Refill p50 | 13, 13, 14 | 8.1, 8.4, 9.5 |
| | Batches a second, thousands | 14.3, 12.8, 14.7 | 6.4, 6.4, 6.3 |
| `speed/peak.toml`, on loopback | Read p99 | 3.1, 3.3, 3.4 | 3.3, 3.2, 3.3 |
| | Refill p99 | 5.2, 5.2, 6.0 | 6.3, 6.0, 6.0 |

From these, the **estimate** for `group-200` is a p99 of 15 to 28 ms, which still misses 10. [The journal](pacing.md) has the model, and a worse series from a starved host.
**Recovery from a stall at full load is not shown for this pacing:** [both runs](pacing-check.md) overloaded their one machine, and are void.

## Failures on real machines

| Run | What was done | Result |
|---|---|---|
| [`power-cuts`](scale/power-cuts.json), 18 machines, at `76d0546` | Power cut to three machines of peers, to each grantor in turn, and to all three among revocations. Partitions of some peers, of all peers, and of a grantor with two peers | Every check passes. No read served after any of 892 revocations; 258 units lost; 2,025 of 961,000 entitled reads missed, all as the three grantors came back |
| [`failures-200`](scale/failures-200.json), 300 peers, 250,000 reads a second beside the storm | 5,000 holders take refills to 160,000 a second. 10,000 capabilities are revoked with 69 peers paused and 30 cut off. A six-level tree runs out, and six peers lose power | Every check passes. At most 2 reads by a leaf after a revocation; 72 units lost; 143 of 13.7 M entitled reads missed, after the power cut. A read that is pinned to one peer is not repeated if its connection has died in silence |
| [`stall-200`](scale/stall-200.json), the load of `group-200` | The leader is paused for 2 s. Then all three grantors are paused for 1 s, at 1.6 M reads a second | Every check passes, with a second excused around the pause. Counting it, p99 is 672 ms for refills and 451 for reads. The backlog is gone 3 s after they wake. 7 of 70 M reads missed, and 1,520 in the cold start |
| [`morning`](scale/morning.json), 30,000 devices on 50 machines | All grantors are killed, and return in the second in which every device first reads | No read missed, but the first wait up to 4.5 s. Refill p99 over the run is 705 ms, **far over** 200; the scenario does not check it, and its generator ran 13 ms late |

![Rates of stall-200](scale/stall.svg)

## Sizing

These follow from the runs above and in [the journal](scale.md). Where they go beyond them, they are estimates.

| Part | What limits it | Rule |
|---|---|---|
| Server | Its network: 300 to 375 MB/s here, and no more use was made of 8 cores | Plan for a third of its link, since the busiest gets about three times the mean. Readers move to a mirror when a queue forms |
| Hot shot | Its copies | A reader chooses among three mirrors, out of the 32 that the group names to it |
| Leaf | 64 reads for each refill round trip | At 800 reads a second, refills must stay well under 80 ms. Past about 15 ms, they show in the reads' p99 |
| Grantor | One thread for the ledger, and the machine's packets a second: about 30,000 here | Each used about one core at full load. Choose fast cores and a fast network over many cores |
| Group | Refills: one for every 12 to 18 reads in runs (about 7 with top-ups, which add no packets), and nearly one for each read of a slow reader that changes peer | Median refill: 3 ms at 5,000 a second from 20 servers, 5 ms at 20,000 from 100, 14 ms at 80,000 from 336, and 20 ms at 140,000 |

On machines like these, **add a second group, with its own shares, before reads pass 1.6 M a second**, which is the most that was
held for such readers. For a p99 near 10 ms, add it at about 330,000. Go by reads: the table's rates of refills are without top-ups, which up to double them. Five grantors survive more faults but apply no more refills, since each applies them all.

## Commands

On each machine, as [the lab](../testing/docs/lab.md#many-machines) describes:

```sh
FILE=scenarios/machines/cooperative-200.toml FAULTS=scenarios/machines/cooperative-200.faults.toml
countdown-lab run $FILE --size full --hosts $HOSTS --index $N --start $START \
  --scratch /data --out out --faults $FAULTS --control --control-for 18
countdown-lab merge $FILE --size full --faults $FAULTS */summary-*.bin --out report
```

Start about 40 s ahead, for set-up. A summary was at most 20 KB, and clocks agreed within 9 ms (23 on 639 machines). The reports in `scale/` lack their lists of
revocations, and some their timelines, whose quantiles are up to a quarter too high.
