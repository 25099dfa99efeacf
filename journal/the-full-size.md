# The full size: two tries, on 499 machines

[The second try](#the-second-try) has the latest figures.

## The question, written before the runs

Does one group of three grantors carry 30,000 devices, a million capabilities and 1.1 to 1.6 M typical reads a second, with waits near a plain server's, and through the three failures?

[A quarter does](failures-on-214-machines.md). `small-reads.toml` puts the whole rate on a quarter of the machines, but fills its servers' processors and the grantors' network at once, so it cannot tell which makes its reads late. Only 400 servers of their own can.

## What could be had

The full size takes 844 machines, and no more than 500 were to be had. So 573c7135 ran on 499 of the usual size, for 15 minutes and 261 core-hours, of which the start took 86. **The question is still open.**

These machines were much worse than those of the smaller fleets. From 27 to 43% of the servers were starved, against 10%, and some lost 70% of their time. The plain server's own p99 was 40 ms when calm, against 14, and it missed 1% of its reads.
We infer that our machines were taking time from each other on shared hosts, and do not know.
The lab calls all four runs void, as its generator ran late. Every check of safety passed in each, and the worst leak was 18.

Each figure is one run. Waits are in ms, and *late* is 200 ms or refused. They leave out readers on starved machines, which is 33 to 41% of the reads. The figures in brackets are of all readers.

## 59% of the target, with typical reads

| `cooperative.toml` | p50 | p99 | Late | Plain: p50; p99; late | Waited for units |
|---|---|---|---|---|---|
| Third second | 11.3 | 1,409 | 9.8% (12%) | | 26% |
| Calm, at 650,000 a second | 4.35 | 42 | 0.10% (3.4%) | 4.09; 40; 0.04% (2.4%) | 2.7% |
| Surge, at 950,000 | 6.91 | 328 | 1.8% (7.0%) | 5.76; 68; 0.11% (5.7%) | 7.0% |

When calm we match the plain server. **In the surge we do not, so the machines are not the whole cause.** Of 52 M reads, 480,000 were refused. Transcoders, whose reads are long, missed four times as often as renderers.

| `failures.toml`, at 58% | Late | At a quarter, of all readers |
|---|---|---|
| The storm | 0.8% (5.9%) | 0.011% |
| Revocations with a third of the servers away | 2.4% (7.1%) | 0.07% |
| The leader is killed in the surge | 9.9% (17%) | 0.32% |
| Two seconds after all grantors paused | 17% (25%) | 0.87% |

Refills took 451 at p99, against a target of 200. Reads went on through the leader's death, at 85% of the rate in that second. But with two grantors a third of them waited for units.

## The whole target's devices, capabilities and rate, with reads of 1 KiB

This is `small-reads.toml` spread over 493 machines: two servers or eight jobs to a machine.

| | p50 | p99 | Late | Waited for units | Late on 213 machines, of all readers |
|---|---|---|---|---|---|
| First 10 s, from cold | 15.6 | Over 2,000 | 29% (30%) | 47% | 72% |
| 1.1 M a second | 3.65 | 98 | 0.30% (0.79%) | 8.0% | 6.6% |
| 1.6 M a second | 4.35 | 197 | 0.96% (2.4%) | 16% | 5.0% |

So one group carries the rate, and recovers from a cold start. At p99 a revocation took 176, and a new job's first reads 672. Both targets are missed.

## A crowd

In `crowded-group.toml` at 59%, with its guests spread over eight machines, 30,000 devices joined in 7.1 s while a million capabilities were made in 46 s. No command failed, and there was no election. A revocation took 51 at the median and 160 at p99, against a target of 50.

## The limit, and what to try next

A grantor's machine was about 35% busy, but its round trip was 4 to 10 ms at the median and 28 to 33 at p99. A check takes two round trips. A job at 1,170 reads a second, the quickest in the surge, spends 60 units in 51 ms. So at that p99 it must wait, whatever the policy. This is arithmetic: no run with unlimited units has separated it from full servers.

- A check of one round trip would double that margin.
- The cold start has the most packets, most of them handshakes and queries.
- A reader that is short of processor time falls behind and is refused, where a plain one is only slow.

We did not play typical reads at the full rate on these machines, as the plain server already failed at 59%.

## The next question, written before the runs

How much of the wait beyond a plain server's comes from counting, and how much from everything else: proofs, encryption, routes and the choice of a home? One machine cannot say, as its grantors answer in microseconds.
So 214 machines play `cooperative.toml` at a quarter and `small-reads.toml`, each with today's build and with a trial build whose peers stop counting once a line has its terms. The same fleet plays `failures.toml` with a real loss of the leader's power.
It also plays `small-reads.toml` with a prototype of a check in one round trip, to learn whether round trips or the grantors' packets set a check's time.

## What counting costs

Each figure is one run of bb3d7ca1 or a trial on it, on one fleet of 214, without readers on starved machines. The trial without counting returned a unit at once to any read whose line had its terms. It was seven lines in `Budget::take_for`.

| `cooperative.toml`, a quarter | Calm: p50; p99 | Surge: p50; p99; late |
|---|---|---|
| Plain server | 2.6; 15 | 3.3; 24; 0 |
| Countdown | 3.3; 19 | 4.1; 65; 0.48% |
| Countdown without counting | 3.5; 25 | 4.7; 172; 0.95% |

**At a quarter, counting is not the gap.** We had blamed waits for units, and were wrong. Without them the surge was no better. The late reads were cache hits, and transcoders were late ten times as often as renderers. That points to the scheduler's bounds on open reads.
Nearly the same code had a surge of 1.25 times plain on another fleet, and 2.7 here, so one run says little.

| `small-reads.toml`, the whole rate | Late in the first 10 s | Calm p99 | Surge p99 | Waited for units in the surge | A check: p50; p99 |
|---|---|---|---|---|---|
| Unchanged | 57% | 242 | 516 | 36% | 23; 225 |
| A check of one round trip, in rotation, 9 ms apart | 78% | Over 2,000 | 819 | 40% | 28; 287 |
| Two round trips, in rotation, 9 ms apart | 48% | 184 | 209 | 25% | 18; 209 |
| Without counting | 39% | 65 | 80 | 0.2% | |

At the whole rate counting does cost. But the busiest grantor passed 130,000 to 155,000 packets a second, and a check took several times the network's round trip. So one round trip, our best guess, lost. Most of the cold start is not counting either.

The loss of power was not played. This fleet cost 188 core-hours, and stood idle for about the last third of its time.

## The second try

The question, written before the runs: do the last changes to the scheduler and to checks close the surge's gap? 844 machines were refused again, so 08e4de0f ran on 499, for 210 core-hours.
It has checks in rotation, [no longer takes a wait for units for a slow fetch](waits-for-units.md), and lets a peer have as many of a leaf's reads as it serves in 100 ms.

**These machines were much better than the first 499:** 16% of the servers were starved, against 43%, and the plain server's calm p99 was 12, against 40. So the table cannot say how much is due to the code.

| | First try | Second try |
|---|---|---|
| `cooperative`, calm p99, and times plain | 42; 1.05 | 15; 1.24 |
| Its surge: p99, times plain, late | 328; 4.9; 1.8% | 36; 1.84; 0.25% |
| Refused, or given up after 2 s, of 52 M | 480,000 | 4,216 |
| `failures`, late of all readers: storm; servers away; leader killed | 5.9; 7.1; 17% | 0.04; 0.16; 0.56% |
| Its refills at p99 | 451 | 258 |
| `small-reads`, late of all readers: first 10 s; 1.1 M; 1.6 M | 30; 0.79; 2.4% | 34; 0.09; 0.10% |
| Its p99 at 1.1 and 1.6 M | 98; 197 | 33; 25 |
| Its reads that waited for units at 1.6 M | 16% | 3.4% |

Every check of safety passed, and the worst leak was 16. No run passed as a whole. `cooperative` failed its targets for late reads and hits. `small-reads` failed on refills (270 at p99) and first reads (311), and one grantor's files could not be fetched after it. `failures` is void, as its generator ran 13 late at p99.

What is left is the surge's long reads, the cold start, and a revocation at the whole rate (168 at p99). 2a81b8dc tries to mend the first, but has run on no fleet, and did not land. The full size has still not run.
