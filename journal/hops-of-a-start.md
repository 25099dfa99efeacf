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

These are reads after the first burst. Every step trades the tail for the median, and the tail is the main number, so the rule stays. Its refills now cost the grantors less: 3.4 cores, where they took 4.1.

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
