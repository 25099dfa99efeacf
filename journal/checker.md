# A checker that works from 50 KiB a machine

## The problem

The largest scenario schedules 241 million reads on 941 machines. One of its machines, with 5 agents,
records 568,404 reads: 19.2 MB in postcard. A machine may send back 50 KiB. Yet two of the checks span
machines: a revocation is acknowledged on one machine and its leaves are read on others, and a count is
spent from many.

## Options

1. **One checker over a whole record, and a second for summaries.** Not built. The second would run
   only in the rare large runs, where a mistake in it would be hardest to see.
2. **Tell every machine the acknowledgment times before it reduces.** Not built. It needs an exchange
   between machines that may be cut off or dead.
3. **Reduce, then merge, always.** Built. A machine decides what it can and keeps counts. For each leaf
   it keeps the units served and the last served reads.

What makes the third small is that the plan knows when each revocation is *due*. It cannot be
acknowledged earlier, so a read that ended before then can never be a leak, and only later ones are
kept. A sound product leaves a few for each leaf. An unsound one leaves thousands, but the last 65
prove the failure, so an oversized summary is trimmed to those. "Over 64 reads reached peers after the
revocation" needs only the time of the 65th from last.

## Measured

Synthetic records (planned reads, heavy-tailed waits, 20 ms of reads after each revocation), one
machine of each plan at full size. Release build, one run each, on a 32-core host with a load average
of 33.

| Scenario | Drawing the plan | Reads on the machine | Record | Reducing | Summary |
|---|---|---|---|---|---|
| cooperative | 6.1 s | 568,404 | 19.2 MB | 179 ms | 14,351 B |
| fan-out | 65 ms | 151,768 | 4.6 MB | 28 ms | 13,174 B |
| refill-storm | 67 ms | 92,644 | 2.9 MB | 23 ms | 6,438 B |

These records have no refill samples, which add a histogram for each step of the plots. Budgets need
every agent's count of reads on every machine. Times and sizes therefore have random streams of their
own, and are counted without drawing a file or an offset. Contents are SplitMix64 of the offset,
generated at 4.5 GB/s.

## Definitions that had to be chosen

- **Within its count.** Taking the product's "exhausted" at its word would pass a cluster that says so
  to everything. The schedule decides instead: a read is within the count if a perfect system would
  still serve it. An earlier "exhausted" is a miss as far as units were left that no fault explains.
- **No majority.** Counting 64 for each outage is wrong when peers go dark at different times. From
  any moment on, the peers that *stay* dark can serve only what they then held, so reads are counted
  from each moment at which a fault begins or ends.
- **No reuse.** Clients cannot see a refill. They can see when none was possible: the new run has
  never had a majority, or the leaf was revoked before it started. Other reuse shows in `count_bound`.
- **Edges of faults.** Each has an earliest and a latest time. Blame uses the inner pair and excuses
  the outer pair, so a slow `kill` cannot make a false alarm.
- **Late is missed.** A late answer counts against every budget, and still counts as a miss.

## What went wrong

Every planted fault is judged twice, on one machine and dealt over three, and the verdicts must
agree. That found one bug in the first version: a leaf forgot that it had been refused as exhausted if
a later read was served, so a reused budget left `exhaustion` unseen on one machine but not on three.

The runner records a request that never ends with `ended = sent`. The first version then judged its
entitlement over that instant alone, and would have blamed the product for a read sent just before its
only peer was paused. It is now judged over `give_up_ms`.

`not_stranded` took a leaf whose last refusal was "the window is held" for one whose count had run out. In a
run that collapsed, it then reported the whole rest of a count as lost: 14,868 units, where a window is 64. The
record alone cannot tell a slow window from a lost one, and dropping those refusals would have hidden lost
windows. So the lab now asks again once the load is over. Being served then excuses only a leaf that had
more than a window left and was never told "exhausted". Its refused reads still count as misses.
Played again with the same seed and product, the run missed 90% of its reads, and no reply said "exhausted".
Three leaves ended it refused for their window, and all three were served after the load.
