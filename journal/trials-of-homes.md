# Trials of several homes for a leaf

These prototypes were patches on 80544e2a, with no tests. They are not in the product. A leaf's *homes* are the peers that it reads from.

## The problem

A leaf is tied to one peer, so one slow path or busy server holds up all its reads. At a quarter of the target, the slowest 1% of calm reads took 150 to 250 ms, where a plain server's took 34 to 47.

| Prototype | Does |
|---|---|
| Homes | A busy leaf keeps three on-demand mirrors, and sends each read to the one that will answer soonest. Each folder prefers two of them |
| [Checks](trials-of-standing-lines.md) | A reserve of 512 at each home, of which 18 may be spent for each check. With no limit on that, it is "unlimited units", or WIDE |
| [Bounds](trials-of-overload.md) | At most 64 open reads for a client, newest first, refused after 2 s. No halving of turns, and no reading ahead while fetches are slow |

## What they gain, on 213 machines

The load is `cooperative.toml` at a quarter, cut to 54 s: 275,000 typical reads a second from a cold start, a surge to 400,000, and then 30% of the servers frozen for 3 s. Each row is one run. Waits are in ms, and *late* is 200 ms or refused.
**Readers on starved machines are left out**, for the plain server too: those with over 15% of their time stolen in any run of the fleet. That is 46 of 110 in the first fleet, and 21 in the second. Starved servers stay in.

| First fleet | Calm: p50; p99 | Surge: p50; p99; late | 30% frozen: late | Surge with every reader: late |
|---|---|---|---|---|
| 80544e2a | 5.0; 246 | 7.0; over 2,000; 5.0% | 3.8% | 10% |
| The same | 4.9; 152 | 8.7; over 2,000; 5.7% | 8.8% | 14% |
| Unlimited units, one home | 4.7; 156 | 6.9; 672; 3.5% | 1.4% | 7.3% |
| Homes alone | 5.6; 180 | 12.5; 111; 0.3% | 2.7% | 6.2% |
| Homes, with unlimited units | 4.2; 49 | 6.4; 410; 1.8% | 0.06% | 8.4% |
| **Homes and checks** | 4.1; 29 | 6.5; 109; 0.35% | 0.07% | 4.0% |
| The same | 4.5; 47 | 7.9; 111; 0.30% | 0.9% | 5.7% |
| Four homes of 14, none preferred | 3.8; 29 | 6.4; 113; 0.39% | 1.9% | 6.2% |
| Plain, twice | 3.8; 34 and 4.0; 47 | 5.2; 68; 0.09% and 5.8; 90; 0.32% | | 2.5%; 3.7% |

| Second fleet, which was calmer | Calm: p50; p99 | Surge: p50; p99; late | 30% frozen: late | Surge with every reader: late |
|---|---|---|---|---|
| **Homes, checks and bounds** | 2.6; 16.4 | 3.3; 24.6; 0 | 0.18% | 0.24% |
| The same, but a folder never leaves its home | 2.8; 30 | 3.7; 52; 0.17% | 0.33% | 0.45% |
| Plain | 2.4; 16.4 | 3.0; 22.0; 0 | | 0.29% |

The fleets differ, and 80544e2a did not run on the second, so compare only within a table. The row with unlimited units and homes should be no worse than the next, which shows how noisy one run is.
With homes alone, 29 to 48% of all reads waited for units, as the allocator took the leaves for hoppers. It was not tuned for them.

### The whole rate

`small-reads.toml` puts the whole target on those machines, in reads of 1 KiB: 400 peers, 30,000 devices and a million capabilities. All readers count here.

| | Result |
|---|---|
| Homes and checks, from a cold start | It served 514,000 a second in its third second, and 60,000 in its tenth, with every server's processors full. 95% were late. Plain carried it, with a p99 of 573 |
| All three, folders never leaving, after 30 s at a quarter of the rate | At 1.1 M a second: p50 4.4, p99 109, 0.18% late. At 1.6 M: 9.2, 344 and 1.7%, where plain had 10.5, 60 and none |

**The next limits, from that last run:**
- **The grantors' packets.** With a gap of 10 ms each passed 140,000 to 180,000 segments a second, and its round trip went to 5 ms, and 25 at p99. 16% of reads waited for a check, and 34% in the surge, for up to 143 ms at p99.
  A folder that keeps to one home also has only 18 units there. Much of that traffic may not be checks: at a quarter, with none, each grantor passed 52,000 to 65,000.
- **The cold start.** Most reads were late for the first 7 s, even at a quarter of the rate. A new job's first reads took 900 ms at p99. A new mirror copies its own files when it starts, so see that the lab waits for that.
- **Balance.** The busiest server sent 2 to 3.4 times the mean.

## On one machine

Eight jobs and eight servers on six cores of a busy machine.
Two servers run at half speed behind 300 Mbit/s. Connections to readers are limited to 25, 50, 100 or 200 MB/s.
**That spread of speeds is put in by hand, so these runs show that the suspect is enough to cause the symptom, not that it is the cause on 213 machines.**
WIDE was an early form of unlimited units, with no cap on spare ones. Waits in ms, for seeds 1, 2 and 3.

| | Surge p50 | Surge p99 | Surge late % | One paused: p99 | Longest stall | Surge misses % | MB fetched by the mean server |
|---|---|---|---|---|---|---|---|
| Today | 0.5-1.2 | 885, 98, 1868 | 4.2, 0.4, 9.1 | 492, 10, 1704 | 3136 | 0.2-0.6 | 100, 89, 68 |
| WIDE | 0.8-1.3 | 152, 160, 1606 | 0.6, 0.2, 9.1 | 33, 20, 1016 | 4289 | 0.4-1.2 | 92, 83, 76 |
| + 2 homes | 0.6-0.7 | 9, 7, 7 | 0 | 8, 23, 12 | 262 | 0.2-0.4 | 121, 116, 103 |
| + 3 homes | 0.5-0.8 | 10, 8, 4 | 0 | 11, 9, 7 | 186 | 0.1-0.5 | 119, 117, 91 |
| + 4 homes | 0.6-0.8 | 8, 10, 4 | 0 | 9, 7, 8 | 106 | 0.2-0.4 | 109, 98, 90 |
| + 4, no affinity | 0.4-0.7 | 2, 4, 7 | 0 | 2, 4, 3 | 106 | 0.2-0.3 | 166, 152, 141 |
| Plain, seeds 1 and 3 | 0.3-0.7 | 7, 5 | 0 | not paused | | | |
| 3 homes without WIDE, seed 3 | 3.6 | 34 | 0 | 26 | 126 | 0.5 | 107 |
| 3 homes, gate of 18, seed 3 | 0.5 | 7 | 0 | 8 | 104 | 0.2 | 90 |

- With short jobs that share few shots: surge p99 1868 today, over 2000 with WIDE, and 11, 8, 8 with 2, 3, 4 homes. Misses were 0.8 to 0.9% in all.
  Fetched: 152 today, 176 to 202 with affinity, 267 without.
- Hedging changed nothing that three pairs of runs could show. A paused home still cost 69 to 94 ms, against 74 to 106. Why is not traced.
- On three cores, cold starts were bad with or without homes: 2.5 and 47% late today, 29% with WIDE, 6 and 41% with 2 homes, 0 to 1.3% with 3 or 4, and 3.2% without affinity.
  The generator was up to 29 ms late in those.

## The window's split

From a simulation. Below: % of reads that wait / p99 in ms, at 1,170 reads a second, bursts of 4, a gap of 10 ms, and a blind reader. With no window the p99 is 20.

| | 48 | 2x28 | 3x18 | 3x20 | 4x14 |
|---|---|---|---|---|---|
| Check p99 15 | 0.8 / 20 | 0.2 / 20 | 0.3 / 20 | 0.1 / 20 | 0.3 / 20 |
| Check p99 50 | 13 / 130 | 5.6 / 47 | 5.8 / 45 | 4.3 / 44 | 5.0 / 44 |
| The same, the reader knows | | 3.9 / 37 | 3.6 / 33 | 2.2 / 30 | 3.1 / 33 |
| The same, blind, bursts of 16 | 27 / 152 | 17 / 77 | 19 / 67 | 13 / 60 | 15 / 56 |
| The same, bursts of 4, keeping to two homes | | | 13 / 52 | 9.5 / 48 | 23 / 68 |
| Check p99 15, one frozen | 99 / 1445 | 27 / 30 | 4.7 / 21 | 19 / 33 | 2.8 / 21 |
| Check p99 50, one frozen | collapses | 40 / 150 | 15 / 60 | 24 / 84 | 9.8 / 47 |
| Checks of 40 ms, 800 reads a second | 48 / 70 | 20 / 34 | 26 / 39 | 13 / 29 | 21 / 35 |

In a surge a peer checks as often as its gap allows, whatever the split: 170 to 250, 100 and 50 a second. A gap of 10 ms is about as good as 4. One of 20 has about 2 to 9 times the waits when checks are quick.
With checks of 40 ms, no split carries 1,170 reads a second.

**Choose 3x18.** It is within two points of the best when all is well, leaves 10 for a stand-in, and survives a frozen home. 4x14 is a little better only if the reader uses all four evenly, which
gives up affinity. Have each reply carry the remaining allowance: with bursts of 4, that cuts the waits of 3x18 by a third, and by up to three quarters with a frozen home. With bursts of 16 it gains little.

## Stalls of 11 to 21 s

At 80544e2a: one job, and seven mirrors of 26 MB/s. In the surge the job stays on one mirror for 38 s while the other six serve nothing.
It stalled for 11.0 s, and 2,180 reads were refused. With WIDE and 3 homes, on a slightly different calm rate, the longest stall was 26 ms. The causes below are from reading the code.

1. **A read behind arriving replies has no deadline.** `Attempt::extend` and `Link::warn_late` count any progress on the link, so it stays "in order" and never moves, even if it is unsent and the home has changed.
2. **The queue ends only at 8,192 reads**: 10 s at 800 a second, and 20 s at 400. `Link::submit` then refuses, and `Failover::send` passes that to the caller with no failover.
3. **The score cannot see the reader's own backlog.** `SilenceTimer::on_pong` leaves out the time behind its own replies, and waits for units or fetches do not delay a pong.
   In `score::costs`, an untimed peer counts as no faster than the best path seen lately, which may be the slow home itself.
4. Reads up to 64 KiB never spill. Longer ones take the home's queue for empty once its last timed frame is 50 ms old (`spill`), which is when it has stalled.
5. The stay after each move doubles up to 30 s (`Home::moves`), and reviews happen only when reads are served.
6. `on_fetching` gives a read its whole 9 s again after the mirror's 4 s, and waits up to 60 s if there is no unasked copy.

The prototype avoids 3 and 4. It leaves 1, 2 and 6, which will matter when all of a reader's homes are too slow.
