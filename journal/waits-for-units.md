# Waits for units at scale: one round trip loses, and a loop in the reader

## The problem

[On 493 machines](the-full-size.md), 8% of reads waited for units at 1.1 M a second, and 16% at 1.6 M. The target is 5%. A wait for a check took 12 ms at the median, but 242 at p99.

## The roofline

A leaf reads at most 60 units in a cycle, which is the gap between checks plus a check's time. The fleet's 400 peers made 33,000 checks a second, so the gap was about 12 ms. Two round trips and a wait for the round come to about 25.

| The reader uses | Units | Reads a second, at most |
|---|---|---|
| Three homes | 60 | 1,620 |
| Two | 40 | 1,080 |
| One | 20 | 540 |

The surge's jobs make 440 to 1,170, in bursts. So short waits are certain, but a long one means that a job does not use all of its homes. We saw that only at the end.

## The model

[The fleet on a paused clock](a-fleet-on-a-paused-clock.md) got a second starved grantor, a third of its readers starved, and 0.5 ms more in each tunnel, divided by its idle share. Each figure is one run of 2 s.
The commit "Try other ways to renew allowances, behind variables" has all of this. That setting is `MISS=2 STARVED=2 READERS=33 CHOICE=1 FLOOR=500`, with the test `fleet::trial`.

| | Checks a second | Waited: calm; surge; as the leader dies | The surge's p99, ms |
|---|---|---|---|
| The machines | 33,000 | 8%; 16%; 33% in another scenario | 197 |
| The model | 31,000 | 4.3%; 9.8%; 32% | 39 |

It matches the traffic, and **misses the tail**. Its readers are only a sketch of the scheduler.

## Designs for checks

| In the surge | Waited | p99, ms | A follower's packets | Waited, with two grantors |
|---|---|---|---|---|
| As it was | 9.8% | 39 | 26,000 | 15% |
| **Each check to the next grantor** | 9.6% | 39 | 26,000 | 21% |
| One round trip: grantors answer at once, and two checks in a row make a majority. A gap of 9 ms | 5.2% | 36 | 29,000 | 8.5% |
| One round trip: each check to two grantors. A gap of 14 ms | 4.8% | 37 | 42,000 | 13% |
| No wider gap for a queue | 18% | 51 | 38,000 | 44% |
| Homes always have 60 units between them | 11% | 41 | 25,000 | 18% |
| Two homes | 11% | 41 | 25,000 | 19% |
| The reader picks the home with the most units left | 10% | 42 | 27,000 | 22% |

The last column is noisy: rows that should hardly differ range from 15 to 22%.

Then `small-reads.toml` played on 214 machines, once for each row. The machines' stolen time differed between the runs, and favoured the last three.

| | Waited: calm; surge | p99, ms: calm; surge | Starved grantors |
|---|---|---|---|
| As it was | 21%; 36% | 258; 590 | 2 |
| One round trip, in turn, with a fixed gap | 34%; 40% | Over 2,000; 836 | 0 |
| Each check to the next grantor, with a fixed gap | 14%; 25% | 184; 209 | 1 |
| Peers that do not count | 0.4%; 0.2% | 107; 180 | 1 |

**One round trip was dropped.** It trades a round for a gap, which is about as long. It lost on the machines, hardly moved the model's p99, and would fail a peer that reaches only one grantor. The prototype had a flaw that may explain some of its loss: a line that is stuck sends the second check only as a retry. It ignored stops, so no search of states was run.

**Turns were dropped.** A peer left a grantor early only if that owed an answer. So it stayed longest where the gap was widest. The model shows no gain from this. The machines do, but together with a fixed gap, which we did not keep, as it would not protect a smaller grantor. So its gain by itself is not known. It does remove a timer and a flag.

## The loop

The tail appeared in `testing/sim/src/farm.rs`, which has the real scheduler, with 12 jobs of 1,000 reads a second and grantors' packets delayed by up to 12 ms. The allocator's trace was in order: three parts of 20.

A miss that also waited for a unit was timed as a slow fetch. While fetches are slow, [a folder keeps to one home](keeping-homes.md). That leaves it 20 units, so its misses wait longer still.
Now such a reply counts as a wait for units.

| p99, ms, by seed | 200 reads on a file: 1; 2; 3 | A third of the mirrors slow: 1; 2; 3 |
|---|---|---|
| As it was | 540; 33; 345 | 635; 70; 85 |
| **A wait for units is no slow fetch** | 24; 35; 40 | 38; 44; 47 |
| Instead, a dry home passes reads on even while fetches are slow | 26 | 31 |

The last row was already known to lose where processors are full. Something like the second row was tried there too, and had 59% late against 56.
On a slightly earlier build, seed 1 had 651 and 367. A home that asks for the last units at once had 575 and 408, and one that reports a small allowance sooner changed nothing. Neither was kept.

The fleet runs above did not have this change. That transcoders missed four times as often as renderers on 499 machines fits it.

## What stays missed

- **5% waiting in the surge.** The model, which has no such loop, still has 10%. Bursts and stolen time pass 60 units in a cycle, and more checks lengthen the cycle.
- **One grantor dead.** Two answer 22,000 checks a second, and a round has no quicker voter to choose. The model's cycle grows from 36 ms to 43, and to 51 in the first second, when reports also double. We did not trace the fleet's refills of 451 ms.
- **One refill for 100 reads.** A reserve is a second's reads, and is topped up with a third to a half left. Three homes at 550 reads a second thus need 0.8 to 1.1, before any fetch or new job. Two homes had 0.89 against 1.13 in the model's surge.
- **1,000 steady peers**, at the same total rate and without the extra 0.5 ms: 7.7% wait when calm and 25% in the surge, with a gap of 20 ms and at most 52,000 packets. With two grantors 29% are late. They need five grantors, which we did not model, or a network with shorter round trips. One round trip had 8.7%, 29%, and 8% late.
