# The full size: a first try, on 499 machines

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

Then: do the last changes to the scheduler and to checks close the surge's gap on the most machines that can be had? 844 were refused again, so 499 play the same scenarios as before.
