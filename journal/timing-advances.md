# Timing the advances

[advances.md](advances.md) has the choice of design, which was made on one machine. This entry has the runs on separate machines, what they changed, and the last
comparison with 8d05549. The load is `scenarios/speed/bursts.toml` throughout. Waits are in ms.

## The leader's packets

The first runs on 20 machines, with two cores for each grantor, were far worse than on one. An advance should take one round trip of about 2 ms, yet the
reads' p99 was 27 to 32. The leader's machine was 78% busy with 14,500 packets a second, and its host held it back for about 20 ms at a time.
On these machines a packet costs far more than the work that it asks for. A visit to a peer made two batches: one asked for units, and one reported them.

One run each, with 2 ms added to each sync, at 53297c7. The plain server had a p50 of 2.3 to 2.4 and a p99 of 6.3 to 8.7.

| | p50 and p99 at 22,000 reads a second | At 11,200 |
|---|---|---|
| 8d05549, with vouchers | 5.1, 34.8 | 5.4, 32.3 |
| Step 1 alone: no credit | 15.1, 44.0 | 13.6, 33.8 |
| Advances | 4.9, 27.1; again 6.0, 31.7 | 4.4, 13.3 |
| Advances through mergers | 6.3, 23.0 | |
| The same, and reports held for 2 round trips | 7.0, 22.0 | |
| Reports held for 3 | 4.5, 22.0 | |
| **For 4** (the first run with the leader pinned to its cores) | 5.1, 19.5 | 4.2, 9.7 |
| For 6, with two entries in flight | 4.5, 18.9 | |

A held report shares the next request's packet, which cut batches from 0.27 a read to 0.20. Mergers gained about as much at the tail, but cost the median
a hop, so they lost again. The first rule (c43c31e) held every report that no read waited for. But another peer may wait for recalled units, and a receipt for revoked ones, so only routine reports are held now.

**The wrong guess** was that the disk was the whole gap. Step 1 alone was worse than 8d05549 here, because it gave up vouchers and put every packet on one machine.

## On 20 machines

Two cores were past half of the leader's capacity, so these runs give each grantor four. Nine machines hold 45 peers, and eight hold 40 agents. Old and new
took turns. The new code is ac1dda3, except in the rows marked †, which are c43c31e. Neither has [renouncing](silent-peers.md).

| Added to each sync | Seed | New: p50, p99 | Plain | 8d05549 |
|---|---|---|---|---|
| 0 | 3 † | 3.6, 8.5 | 1.9, 3.8 | 3.1, 12.3 |
| | 4 † | 3.4, 7.2 | 2.0, 7.2 | 3.4, 18.4 |
| | 5 | 3.7, 7.6 | 2.0, 4.2 | 3.3, 19.5 |
| 2 | 3 † | 3.4, 7.0 | 1.9, 4.1 | 3.9, 33.8 |
| | 4 | 4.0, 13.1 | 1.9, 4.9 | 4.2, 31.7 |
| | 5 | 3.7, 8.1 | 2.0, 4.4 | 4.0, 36.9 |
| 5 | 3 † | 3.6, 9.2 | 1.9, 3.9 | 8.1, 44.0 |
| | 4 | 3.6, 7.8 | 1.9, 4.2 | 11.3, 44.0 |
| | 5 | 4.4, 12.3 | 2.1, 4.6 | 11.5, 48.1 |

A further series was started too early, found its ports taken, and gave no figures. Its set-up may have disturbed the last row.

The median meets its target of twice the plain server's in most runs, and the p99 misses 1.5 times in nearly all. The trace says why. About 70% of the reads wait for an
advance, and an advance takes what an empty round trip takes, at the median and at p99. So a read is two round trips where the plain server's is one, and its tail
is the sum of two tails. Less than that needs units at the peer before the read arrives. Spare units do that only for a reader that stays, and a window of 64 cannot stock 45 peers.
The remaining way is a unit that travels with the holder, and [vouchers](why-vouchers-went.md) show its price.

With no delay added, 8d05549 has a slightly better median, for that reason.

## On one machine

An idle machine of 32 cores and the slow kind. Old and new took turns. The new code is 2e49fe2, and 474edc8 for the syncs of 20 and 50 ms.

| | 8d05549 | New |
|---|---|---|
| Syncs 1 ms longer: read p50 | 0.9, 1.1, 1.1 | 1.1, 1.1, 1.0 |
| Read p99 (plain: 3.0, 3.8, 4.2) | 11.3, 13.8, 13.8 | 2.5, 3.5, 3.7 |
| Syncs 20 ms longer: read p50 | 66, 63, 65 | 1.1, 1.3, 1.1 |
| Read p99 | 188, 176, 176 | 37, 37, 36 |
| Refill p99 | 201, 184, 193 | 36, 36, 36 |
| Syncs 50 ms longer: read p50 | No result within the 25 s allowed | 197, 209, 205 |
| Reads that failed | | 9,667; 10,358; 10,497 |
| Peak, M refills a second | 1.64, 1.38, 1.29 | 0.84, 0.85, 1.10; with advances 0.71, 0.68, 0.84 |
| The storm's p99 | 11.3, 11.6, 13.7 | 21.1, 21.6, 28.1; with advances 19.3, 19.2, 28.2 |
| One core, thousands of reads a second: 4 KiB | 68, 79, 93 | 90, 94, 111 |
| 64 KiB | 16.1, 12.3, 15.1 | 14.4, 15.3, 14.9 |
| 1 MiB | 1.17, 1.21, 1.21 | 1.17, 1.20, 1.25 |

The peak and the storm are **losses**; [leader-cost.md](leader-cost.md) has their trace. With syncs of 50 ms, a unit takes over 100 ms to come round, so a window
carries at most about 600 reads a second, and agents ask for up to 800. That explains a backlog, but we did not trace why the median logged refill takes five syncs there.

## A deep tree became slower

With the new client, `deep-tree.toml` was void: its generator fell behind. The client let every read wait for seconds while the group answered and its
peers did not, so a healed cut met a backlog that took two seconds to drain. Now every read may wait through the start of a cut, and only 64 through the rest of it. The scenario
then passed, with 0.011% of its reads late.

It came back with [the work on silent peers](silent-peers.md), and switches found the cause. Seed 1, one run each, some beside other work:

| | Late or refused | The generator's lateness at p99 | Verdict |
|---|---|---|---|
| Before that work | 0.64% | 70 | Pass |
| 474edc8, idle machine; again | 6.4%; 8.6% | Not kept; 377 | Void |
| Without turns | 12.1% | 377 | Void |
| Without renouncing | 3.9% | 279 | Pass |
| Without pings to avoided mirrors | 0.33% | 84 | Pass |
| **No such pings while all peers refuse** (c96be8a) | 0.012% | 72 | Pass |

A read at a cut-off peer pinged every avoided mirror each 50 ms. That is right after an election. In a cut of five seconds it overloaded the clients, which then met the heal
with a backlog. My first suspect was renouncing, as a quarter of the reads waited for the log. That was the backlog's effect. No test guards this but the scenario.
The fault audit passed every check on seed 31 after this fix, with 188,416 reads served.

## The other scenarios

At 474edc8 on the idle machine, seed 1, all of these pass. Counting every second, the share of late or refused reads was 0 in `studio`, 0.04% in `hostile`, 0.38% in `hopping`,
2.2% in `fan-out` and 18% in `laptops`. `refill-storm` passed at eef2324, with 138,892 refills a second at a p99 of 9 ms. Its first second had a read p99 of 1,638 ms, which we did not trace.
