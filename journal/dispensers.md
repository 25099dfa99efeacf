# Dispensers

**They were built in `0204971`, and taken out again.** That commit has the code, its checks and its page of the manual.

[Mergers](mergers.md) ended the leader's collapse but missed the wait: an advance through one takes two round trips and half a round, and the leader still decides on every visit.
A dispenser answers in one round trip, and the leader never hears of single visits.

## What they gain

Three alternating runs of one build on an otherwise idle machine, whose host still kept its cores waiting for 58 to 280 s in each. The *eighteenth* has a third of the usual model's peers and agents, and three
times its weight, with mergers forced on. Waits are in ms, with 2 added to each sync.

| Load | Through | Read p50 | Read p99 | The generator's lateness at p99 |
|---|---|---|---|---|
| Steady eighteenth | Mergers | 0.8, 0.7, 0.7 | 8.7, 8.5, 8.7 | 1.3, 1.0, 1.2 |
| | Dispensers | 0.6, 0.6, 0.7 | **3.5, 3.8, 4.0** | 0.9, 1.0, 1.0 |
| Hopping eighteenth | Mergers | 5.9, 14, 6.1 | 10, 35, 11 | 1.2, 3.7, 1.3 |
| | Dispensers | 2.2, 2.2, 2.3 | **6.8, 6.7, 7.0** | 0.8, 0.8, 1.0 |
| Steady sixth | Mergers | 5.6, 3.5, 5.9 | 32, 19, 29 | 4.5, 2.8, 4.0 |
| | Dispensers | 6.8, 20, 16 | 176, 344, 786 | 40, 80, 184 |
| Hopping sixth | Mergers | 7.8, 6.9, 20 | 152, 19, 100 | 22, 1.6, 17 |
| | Dispensers | 4.2, 3.9, 19 | 123, 135, 918, with 198 misses | 37, 38, 242 |

So where the host keeps up, dispensers reach the target of 7 ms and mergers do not, as [the forecast](forecast.md#the-floor) said. In the sixth the generator fell far behind with them. Five more machines share
the same 32 cores there, which is the likely cause.

## Why they went

- **A pause costs units.** A dispenser that is silent for half a second is retired, and up to 48 units of each of its leaves are forfeited, though it may come back. A job with an exact count would then be told "exhausted".
  Everywhere else a pause or a cut costs only time, and only a proven death forfeits. No wait is worth giving that up.
- **On [240 machines](ladder.md) they halved the median read and left the p99 alone:** 100 ms against 96.
- **Killing them all gave a p99 of 295 ms,** against a target of 100 that mergers meet.
- They added 2,200 lines to the refill path, and a second kind of trusted machine.

They should come back with the first point mended. A retired dispenser's lines could leave the window once its guests have cleared, and stay in the count as *in doubt*. Its own last totals would then free them, and only its proven death forfeit them.

## The design that was not built

The plan was the leader's own sealed advances, with a dispenser's incarnation in place of the epoch. What was built makes a dispenser a run with ordinary lines, which lends their units on.

| | Sealed advances | Loans (built) |
|---|---|---|
| The ledger's new state | Credit, lines, keys and tombstones for each incarnation | Who is enrolled where |
| The log | A record for every visit | One report for several units of a leaf, on one line |
| A unit that comes back unused | Returns through the log | Is lent again at once |
| A change of leader | Must not disturb each incarnation's credit | Nothing to do: the lines are logged |
| Code that is used again | The seals | `Budget` on both sides of the dispenser, and the whole allocator |
| A liar | Needs seals | Can speak only of its own loans |
| A revocation | The receipt counts the credit | The same |
| **A retirement** | Peers show their seals, and the rest is freed | **The rest is forfeited: up to 48 units of each busy leaf** |

The last row is the price. It is what a peer's crash costs already, but here a pause of half a second is enough, so a job with an exact count can fall short.
Freeing the rest needs each guest to know which of its served units the ledger has. The dispenser could say so with each heartbeat, but a fast reader
spends more than 48 in that time, so nothing would be saved. Saying it for each loan was not tried.

The plan's other rules of safety are kept: units are committed before they are lent, guests are enrolled before they borrow, and a timer frees nothing.
Two differ. A guest's death does end its enrolment, since nothing that it could claim is ever freed. And a leaf can have units at two dispensers for a moment, which costs only time.

## Smaller choices

- **A home refuses no read.** Whatever its budget refuses goes to the leader's. That one rule covers small counts, revocations, wrong holders, silence and retirement.
- **A silent guest is narrowed to the leaves that it owes.** Otherwise one sleeping laptop would hold up every leaf of its shares at the next failure.
- **Only a leader that hears others promptly counts silence.** Otherwise an overload would retire all dispensers, and add their load to itself.
- **Guests change only with a heartbeat.** At first each applicant made a batch, so a stranger could have made the leader send a list every 2 ms.

## The model of many hosts

Each dispenser has a machine with a grantor's limit and delay. Its packets to the leader pass both cards, and are weighed there. Thirty dispensers stand as five in a sixth, and two in an eighteenth.
So few peers batch better for each dispenser than a fleet's would, and the dispensers' packets here are too low by an unknown factor. Other work kept the host at a load of 50 to 160 on 32 cores.

`*-eighteenth.toml --packets 75000 --weight 18 --seed 4242 --fsync-ms 2 --lead 10`, one pair after the other on one build. Mergers had `COUNTDOWN_MERGERS=always`. No run missed a read. Waits are in ms.

| Load | Through | Read p50 | Read p99 | A refill's p50 | Its p99 | The generator's lateness at p99 |
|---|---|---|---|---|---|---|
| `group` | Mergers | 3.5, 3.4 | 19, 23 | 6.3, 6.0 | 14, 15 | 4.9, 5.1 |
| | Dispensers | 2.8, 0.5 | 15, 4.7 | 1.9, 1.6 | 10, 4.7 | 4.2, 1.1 |
| `hopping` | Mergers | 6.8, 7.9 | 15, 18 | 6.5, 6.8 | 14, 15 | 1.7, 2.6 |
| | Dispensers | 4.1, 3.5 | 19, 15 | 2.0, 1.8 | 16, 14 | 4.0, 3.1 |

The first run of each row came before guests had more batches in flight (below). The medians are a clear gain. The p99 is lower in three pairs of four, but mostly by less than the host moves it.

- **The p99 follows the host.** It rises and falls with the generator's lateness, and a top-up waits for a real disk that others used: its p99 was 6 to 18 ms.
- **Without `always`, the comparison flatters dispensers:** 11 against 62, 5.1 against 21, and hopping 49 against 74. The leader's round trip then had a p99 of 17 to 35 ms. The likely cause is that
  merging ends under 8,000 batches a second, which the weight does not scale. The first hopping pair with `always` undid that wrong guess.
- **The leader's packets do not fall:** 4,300 to 5,000 a second either way, which stand for 77,000 to 90,000 if all were devices'. A pace of 2 ms is as much as thirty dispensers can have.
- **A new job's first reads are no quicker**, since its home starts with nothing.
- **Both dispensers killed in the surge:** no miss, a p99 of 295 and 2.9% late, where 100 is the target. Leaves have 16 units and no mergers for the first half second. One run.

The sixth ran five times with dispensers, and the generator was 24 to 590 ms late at p99 in all. The best had an advance of 1.6 ms at the median and 7.8 at p99, and a read p99 of 109; the worst missed 2.8% of reads.
With mergers it ran three times, 1.7, 180 and 311 ms late: 5.0 and 11 for an advance and 14 for a read in the good one.
In the two pairs that ran back to back, both were void, and dispensers missed more reads: 2.8% against none, and 0.23% against 0.06%. Their generator was later in both.
Five more cards cost the host about 2.5 cores, and the dispensers 1.4. Its hopping load ran once, a second late, and missed 8%.

## Settings, in virtual time

Real runs could not tell settings apart, so `stories/dispensers.rs` did: 40 hopping readers at 1.2 times their rate, 20 peers, two dispensers 1.2 ms away, and a burst's reads 20 µs apart.

| Change | Commit of 4.5 ms: p50; p90; p99; p99.9 | Of 8 ms: p99; p99.9 | Kept |
|---|---|---|---|
| None | 1.3; 2.3; 3.5; 7.8 | 6.3; 11.6 | |
| More batches in flight, as through a merger | 1.2; 1.4; 2.8; 7.5 | 5.4; 11.1 | Yes, for 6% more batches |
| No spare units | 2.0; 2.3; 2.3; 7.6 | 4.8; 11.3 | No |
| Routine reports are not held | 1.3; 2.3; 3.5; 7.9 | 5.8; 11.3 | No |
| Two batches in flight to the leader | 1.3; 2.3; 3.5; 8.1 | 6.0; 11.4 | No |
| 56 units of the window, not 48 | 1.2; 2.3; 3.1; 6.0 | 3.5; 9.4 | No: a failure would leave 8, and forfeit more |

So the tail is the window's: it is made of reads that wait for a top-up.

## Checks

The searches drive the production code, and found no hole. The ordinary ones have 500 to 15,000 states each. The longer ones had up to 143,000, with two lies or two faults. They find seven planted bugs in 7 to 12 steps.
At first they found none: credit that the leader had kept from the warm-up covered every missing unit.

The simulation found two bugs in its first 300 seeds. With both fixed, 1,200 seeds with 35,000 faults passed.
After new jobs began to get credit before they ask, 2 of 600 seeds failed: such a job forfeited the leader's credit, which the checker did not yet know of (`a835f98`). No dispenser had those leaves,
and 3 of 900 seeds without dispensers failed in the same way. With that mended, the 600 pass.

| Bug | Fix |
|---|---|
| **A guest that had not heard of a retirement reached the next run at the same address**, and spoke for two budgets in one conversation. It stranded units, and could have counted a loan twice. The searches have no addresses | A connection's first frame names the run |
| A dead guest's loans were booked as served as well as forfeited, when a parked request reopened the line at its old totals | The loss withdraws that request |

Thirteen rules were then taken out of the code itself, one at a time.

| Caught by | Rules |
|---|---|
| The searches | Waiting for guests of the share; for a leaf that is owed; a dispenser's end is not a peer's; clearing only when empty; closing a retired budget; served is not returned |
| The simulation, in 40 seeds | A guest's run is not forgotten |
| A story | Lending only for a guest's shares |
| None of these (one simulation did not finish). Each now has a test of its own, which fails without it | The version that a guest has cleared; no loans after a release; two rules against old lists; the run named in a visit |

Of the first six the simulation caught only the last. It sees replies, and so misses a window that is freed a few milliseconds early.

## Left

- The fuzz targets have none. The [fifth audit](fifth-audit.md#with-dispensers) ran them twice.
- The lab's `not_stranded` does not excuse a retirement's forfeits.
- A dispenser has no metrics, and a reply that is stuck at a guest holds up a retirement for up to 60 s.
