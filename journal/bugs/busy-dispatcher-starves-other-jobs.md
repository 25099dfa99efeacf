# A busy dispatcher starved the other jobs in its process

Area: reading. State: open.

One cause is fixed. The scenario has not been judged since on idle cores.

## Found by

An independent tester of load.

## How it showed

A dispatcher made 7,000 reads a second under 700 leaves from 60 peers. Eight plain jobs beside it waited 2.5 to 3.6 s at the median. Under release 0.5 they waited under 4 ms.

## Cause

Each piece of news made the scheduler review every open read, under the client's lock. A pong to a probe is news, and so is each end of a silence. Both grow more frequent as reads back up, so the work fed itself.
In one profile of release 0.6, on an overloaded machine, the three busiest functions were the scheduler's `review`, `tick` and `may_ask`. With their helpers they had about 30% of all samples, those of the 60 peers and the grantors included.

## Fix

News reviews reads at once only until 2,048 have been reviewed since the last tick. After that it waits for the next tick, which reviews them all anyway. So a client with thousands of open reads may move one up to 50 ms later.
A tick's own work still grows with the open reads. Reviewing only the reads that a peer's news concerns would need an index by peer, and was not built.

## Measured

One run each, beside other work on 32 cores, so only the direction counts. Neither met the target of a p99 under 1 s.

| | 0.6, release build | Fixed, debug build |
|---|---|---|
| The machine's load at the start | 74 | 152 |
| Reads a second | 2,535 | 8,325 |
| Misses, of the plain jobs' 48,136 reads | 32,982 | 0 |
| Their median wait, and p99 | Both were misses | 0.34 s, 6.0 s |
| The load generator's lateness at p99 | 6.4 s | 0.26 s |

## Test

The scheduler's stories: `news_reviews_a_few_reads_at_once_and_thousands_only_at_each_tick` counts the reviews.

`scripts/known-bugs/stress/busy-dispatcher-starves-other-jobs.py` shows it.
