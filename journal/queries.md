# Queries: a copy, a thread and a budget

**Partly replaced.** Pages now come [from a copy](joins-in-their-own-lane.md#queries), and routes from [several threads](a-new-jobs-first-read.md).

## The problem

The run on 639 machines collapsed in the second in which 2,000 agents refreshed their routes. That cause was inferred
from timing alone. `bench refill --routes 2000` shows that it is enough: with the agents asking without pause, three
grantors of two cores answered a quarter of 100,000 refills a second, and their p99 went from 5 ms to 2.8 s.

An answer is 10 KB, for a job of 8 shots on 336 mirrors. It was worked out under the state's lock, which kept entries from
being applied, and on the threads that carry peers' batches, where each batch queued behind hundreds of answers. The grantors
spent about a millisecond of CPU on each.

## Options

`countdown-lab bench refill --seconds 3 --rate 100000 --routes 2000`, two cores for each grantor, three runs each on a shared
32-core virtual machine.

| | Routes a second | Refills a second | Refill p99, ms |
|---|---|---|---|
| As it was (`582f176`) | 4,453; 5,136; 4,837 | 25,904; 26,174; 27,060 | 2,793; 2,988; 2,664 |
| A thread with a budget, and clipping that follows the shorter scope (not committed) | 1,968; 1,667; 2,341 | all | 7.0; 7.6; 13.3 |
| The same thread, clipping through the index (`ac6b848`) | 9,526; 9,650; 8,340 | all | 10.6; 8.0; 13.3 |
| With `--capabilities 1000000`: as it was | 3,734; 4,358; 3,833 | 27,422; 25,831; 23,106 | 2,710; 3,080; 2,906 |
| And at `ac6b848` | 7,800; 9,579; 8,888 | all | 9.0; 8.9; 9.2 |

The new figures for routes are the budget's, which is at most half a core on each grantor.

## The choice

**Routes come from a copy of only what they need**: the capability's terms, one share and the devices' records. That takes 1.2 µs
with 30,000 devices, and shares no page that refills change. A copy of the whole ledger takes 260 µs at a million capabilities, and
then each refill would copy the page that it touches.

**Other queries still hold the lock**, for a tenth of the time at most. The longest that I measured is a page of the audit
trail among a million rows, at 4.6 ms, and a refill can wait that long behind one.

**Devices take turns**, so a holder that asks much delays only itself.

## Wrong guesses

- I took the clipping's cost for the number of comparisons, and first made it follow the shorter list. The profile was then
  `memcmp` and the search around it: every mirror has its own copy of each path. The index already knows who holds the ten items
  that matter, and mirrors that hold the same ones share one result.
- The budget first counted the wait for the lock, and each query took the lock alone. A saturated ledger lets go only between
  entries, so beside peak refills routes fell to 4,134, 3,216 and 2,966 a second. With up to 16 queries in one visit (`69eeaa0`) they
  are 6,940, 6,658 and 6,692. Refill p99 there was 18, 20 and 18 ms before, and 30, 18 and 17 after.
