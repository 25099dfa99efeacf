# The hops of a start

## The problem

With 500 jobs starting each second, a first read took 14 to 19 ms at p99 from the call to `delegate`, and the target is 10. Later reads took 2.1 to 3.0 times a plain server's, and the target is 2. We blamed two syncs in a row, and built [previews](overlapping-syncs.md). Then a run with no added sync time had a p99 of 12.3.

All figures are from `scenarios/speed` on a virtual machine with 32 idle cores, in ms, one for each run. Each series had one build, with a switch for each design.

## Where the time goes

| Stage of `short-jobs` | Typical | Around p99 | Threads woken, counted in the code | The least |
|---|---|---|---|---|
| The delegation | 5.3 | about 7 | 14 | A sync of 2.7, and three round trips |
| Routes, pinned | 0.9 | 1.1 | 6 | A round trip |
| The round that a following capability adds | 0.9 | 1.1 | 4 | A round trip |
| The client's queue | 0.2 | 0.3 | 1 | |
| The request and its reply | 0.5 | 0.6 | 2 | A round trip |
| Units | 0.8 | 1.0 | 4 | A round trip |

A plain server's whole read takes 0.5. Beyond the sync, each stage costs 0.15 to 0.25 ms for each thread that it wakes. A core of this machine that has gone idle is slow to wake. The three grantors also used 3.5 cores here, and 1.4 for the same load on a machine whose cores were never idle.

## What was tried

| Change | Gain by itself | Kept |
|---|---|---|
| The lab holds slow syncs on one thread. It had started one for each, in the process that has its readers | From `delegate`, p99: 13.8 and 14.6, then 12.8. Later reads: 3.9 and 4.1, then 3.7. These were two sandboxes | Yes. It is the instrument, not the product |
| **An entry that nobody waits for leaves 3 ms after the last.** Most only book advances and top up credit | `peak`: grantors' cores 3.6, then 2.3. Its p99 4.6, then 3.3, though the first run had 4% stolen. `short-jobs` with previews: later reads 4.9, then 4.0; cores 4.4, then 3.8 | Yes |
| Previews | 0.5 to 2.3 at p99, and 16 with syncs of 20 ms | Yes |
| Routes are worked out on the connection's thread (the commit "Work out quick routes on the connection's own thread") | 0.1 and 0.4 at the median. From `delegate`, p99: 12.8 and 14.3, then 12.8 and 13.1 | No. It was a second way to answer, with a budget of its own |
| The consensus thread watches its own sockets | None: 13.1 and 13.3, against 12.8 and 13.1 | No |

## Short jobs on mirrors

Their median is higher than at 0.7, and they make more refills, because a home with a tight count gets no spare units. Half of such a count may be out. Whatever rests at the home is missing from the credit, so a reader that moves, or nears its count's end, waits for the log.

| The home takes | p50 | p99 | p99.9 | Refills a second | Reads that wait for the log |
|---|---|---|---|---|---|
| **Only what is beyond 24** | 1.38 | 3.5 | 5.0 | 7,100 | 0.02% |
| Half, but leaves 14 (the commit "Let a home with a tight count take half of the credit as spare units") | 1.25 | 3.8 | 6.4 | 6,000 | 0.28% |
| All but 12 | 1.25 | 4.0 | 6.7 | 5,800 | 0.32% |
| Half, but leaves 8 | 1.09 | 4.2 | 6.7 | 5,200 | 0.70% |
| Half; three quarters. An earlier series, whose first row had a p99 of 4.2 | 0.99; 0.96 | 6.1; 6.4 | 7.8; 7.9 | 5,100; 4,400 | 1.4%; 2.2% |

These are reads after the first burst. Every step trades the tail for the median, and the tail is the main number, so the rule stays. [A later try](#the-median-again) found why. Its refills now cost the grantors less: 3.4 cores, where they took 4.1.

## Syncs of 20 ms

Reads after the first burst had a p99 of 25, and have 13 with previews. Those are reads that fell due before their job had a capability. The lab now reports the others apart. They have 4.1, against 3.9 with syncs of 2 ms.

## No way of getting units is needless

With credit for every near leaf, and neither resting units nor reserves, `peak` had a median of 3.2 and a p99 of 8.7, against 1.2 and 3.5. That run had 4% stolen. Far peers and pooled leaves have only the log. So all four ways stay.

## All together

Previews and fewer entries were switched off and on, in turn. The host took processor time away in the first two rounds, up to 18% during the first `peak` with them on, which the lab called void.

| p99 | Off | On | Plain | Target |
|---|---|---|---|---|
| From `delegate` to the first read | 15.1, 14.9, 13.8 | 13.6, 12.8, 11.5 | | 10. **Missed** |
| Later reads | 4.0, 5.0, 4.1 | 5.0, 4.5, 3.5 | 2.0, 1.9, 1.5 | Twice plain. **Missed:** 2.6, 2.4, 2.4 |
| Syncs of 20 ms: the first read | 52, 56, 52 | 41, 42, 36 | | |
| The same: later reads | 25, 27, 25 | 14, 15, 13 | | |
| Those that fell due after the delegation | 5.1, 6.8, 4.9 | 6.1, 6.7, 3.8 | | As with 2 ms, which had 4.9, 4.4, 3.5. Met only on the quiet host |
| `peak` | 6.0, 6.1, 3.7 | 43, 5.1, 3.6 | 3.7, 3.7, 4.0 | 1.2 times. Met only on the quiet host |
| `peak`, p99.9 | 9.2, 11.0, 5.6 | 76, 9.5, 5.0 | 6.3, 5.5, 6.4 | The same |
| `peak`: the grantors' cores | 2.9, 3.8, 3.9 | 1.9, 2.4, 2.4 | | |
| `across-versions`, one run | | 4.2 | 2.9 | Twice plain. Met |
| `faults/leader-and-peer`: late reads, in another series | 70, 0 | 80, 0, 0 | | 123 |

An earlier run of `peak` on a quiet host had 3.6 and 5.5, against a plain server's 4.0 and 6.9.

We tried to prove that waking idle cores is the cost, by keeping all 32 busy with loops of the idle class. Everything grew slower, plain servers too, as the host then took 8% of the time away. So that cause rests on the count above, and on the processor time.

## What stands in the way

- **A start is 31 wake-ups and one sync.** Taking off 3 ms needs about half of them gone. The largest single step left is to confirm a following capability's version beside its first read, and not before it: 0.9 ms. It would cost a unit whenever the guess is wrong, and was not built.
- **A later read of a tight count is two round trips, and a plain server's is one.** So twice plain is the floor itself.
- **`Client::delegate` is two commits**, as it [confirms the loan](confirming-a-loan.md). It has a p99 of 21.5, which was 23.6 before these changes. Inside `Client::provisionally` the holder's routes and dial can overlap the second.

## The median again

The median of `short-jobs-on-mirrors` was 0.9 in release 0.7, and 1.4 since. `time.md` showed why: a typical read spent 0.5 ms on units, since two reads in three waited for an advance.

Spare units mend that, but made 1.5% of reads wait for the log. **We guessed that the line reported too late** for its credit to be topped up. Earlier reports made it worse, at 2.0%.

The cause was the reader. At its 24th read in a second a leaf turned to three depots. A job of 35 reads thus spread out just when its count could spare about ten units, and half of those rested at the first depot.

The designs are in the commit "Try designs for starts, a lost site and a lossy link". They took turns, three times. The host took 0 to 19 s of processor time from a run.

| Design | p50 | p99 | Later reads, p99 | % that wait for the log | Refills a second |
|---|---|---|---|---|---|
| **No spare units** | 1.31, 1.41, 1.60 | 4.2, 4.9, 5.9 | 3.1, 3.5, 4.6 | 0.02 | 7,200 |
| Any depot takes half of the credit. An earlier series, whose first row had a p99 of 4.4 to 5.0 | 0.96, 1.01, 0.94 | 6.0, 6.1, 6.0 | 5.5, 5.5, 5.6 | 1.6 | 5,100 |
| That, and it reports after a third of them | 0.91, 0.97, 0.94 | 6.0, 6.3, 6.3 | 5.6, 5.9, 5.9 | 2.0 | 5,800 |
| Only a sole depot takes half | 1.25, 1.15, 1.44 | 6.3, 5.8, 6.9 | 5.1, 4.9, 5.6 | 0.8 | 6,000 |
| That, but it leaves 8 | 1.44, 1.22, 1.34 | 6.5, 5.4, 5.6 | 5.1, 3.8, 4.4 | 0.5 | 6,300 |
| A sole depot takes half, and a leaf keeps to it for 64 reads (`half,young`) | 1.09, 0.99, 1.05 | 5.3, 4.6, 4.9 | 3.6, 3.0, 3.4 | 0.11 | 4,500 |

The last has 0.7's number of refills, and a tail within the first row's range. Plain servers had a p99 of 1.6 to 1.9, so later reads are at about twice plain.

**It was not kept.** Holding every leaf at one depot for 64 reads failed three of the scheduler's tests, two of them of crowds. The commit "Keep units ready at a short job's mirror" holds only a leaf whose last reply showed under 16 units, and passes them. It was played on a busy machine, where no core was idle, and with a second workload:

| Workload, one run each | Build | p50 | Later reads, p99 | % that wait for the log |
|---|---|---|---|---|
| Jobs of half a second | 62f7646f | 0.74 | 1.6 | 0.03 |
| | That commit, three minutes later | 0.94 | 5.0 | 0.53 |
| Jobs of a second, with a new seed | 62f7646f | 0.64 | 2.0 | 0.13 |
| | That commit | 0.64 | 3.0 | 0.63 |

So the gain belonged to jobs that end before their 64th read. Longer ones probably spread out late in their count, with spare units at the first depot. The tail is the main number, and the higher median stays.

A reader cannot tell a tight count from a narrow window. If a reply said that the count is tight, the leaf could keep to one depot for as long as that holds. That changes the wire, and was not tried.

## Further designs for a first read

These ran on `short-jobs`, in the same turns. Its slowest 1% spend 3.3 ms on the delegation, 1.9 on routes and 1.0 on units.

| Design | From `delegate`, p99 | Later reads, p99 | Stolen, s | The grantors' cores |
|---|---|---|---|---|
| **As it is** | 18.4, 15.1, 12.0 | 6.1, 5.1, 4.0 | 7, 4, 0 | 3.7 |
| Consensus and one other thread never sleep (`awake`) | 15.1, 28.7, 13.6 | 6.4, 11.8, 6.1 | 7, 60, 2 | 8.0 |
| Only beacons have a thread of their own (`shared`) | 12.5, 18.9, 10.8 | 4.6, 7.0, 3.7 | 1, 18, 0 | 3.6 |

`awake` took the delegation from 3.3 ms to 1.8, which supports the count of wake-ups above, and slowed every other stage. `shared` gains about 1 ms in the one quiet pair and still misses 10. It would put consensus behind a crowd's handshakes again, so it was not kept.

In the earlier series, a leaf that hops took a third of the credit as spare units (`hop`), with early reports. The median fell from 1.6 to 1.8 ms to 1.2 to 1.3. Later reads' p99 stayed at 3.7 to 4.4, as 44% of reads still waited, and 0.27% waited for the log. It was not kept.

## `run` on an old node

`python3 scripts/bench old-node` at 62f7646f, three times on a quiet host. Each figure is the median of nine starts, with the worst in brackets.

| `run` to a job's first byte, ms | | Target |
|---|---|---|
| A new node | 27 (32), 29 (32), 27 (30) | |
| An old node, beside 32 jobs | 28 (30), 29 (**34**), 26 (28) | 30 |
| The first job after an upgrade, once | 484, 532, 541 | |
