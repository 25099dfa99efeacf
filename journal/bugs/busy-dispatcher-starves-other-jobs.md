# A busy dispatcher starved the other jobs in its process

Area: reading. State: fixed.

## Found by

An independent tester of load.

## How it showed

A dispatcher made 7,000 reads a second from 60 peers. Eight plain jobs beside it waited 2.5 to 3.6 s at the median. Under release 0.5 they waited under 4 ms.

## Cause

The scenario asks for 700 leaves, but a trace of each read shows only seven: the limit on leaves refuses the rest. Six of the seven have used up their counts after 4 s.
[Their reads then backed up](flood-under-used-up-count-blames-the-peers.md) in the scheduler by the thousand.

Each piece of news made the scheduler review every open read, under the client's lock. A pong to a probe is news, and so is each end of a silence. Both grow more frequent as reads back up, so the work fed itself.
In one profile of release 0.6, on an overloaded machine, the scheduler's `review`, `tick` and `may_ask` had about 30% of all samples, with their helpers.

**A wrong guess:** that the client forgot the routes of 700 leaves. Mending that changed nothing here. It is [a bug of its own](many-leaves-ask-for-routes-at-every-read.md).

## Fix

News reviews reads at once only until 2,048 have been reviewed since the last tick. After that it waits for the next tick, which reviews them all anyway. So a client with thousands of open reads may move one up to 50 ms later.
The backlog under the used-up counts no longer forms.

## Measured

Release builds without LTO, on eight cores that nothing else used. No plain job missed a read.

| | With the bound on reviews; two runs | With both fixes; one run |
|---|---|---|
| The plain jobs' median wait, ms | 2.2, 3.2 | 3.0 |
| Their p99, ms | 13, 18 | 16 |
| The dispatcher's reads that failed for a false reason | About 1,000 a second | None in the four seconds that were printed |

The tester's script then passed three times, with a p99 of 28 to 51 ms.

## Test

The scheduler's stories: `news_reviews_a_few_reads_at_once_and_thousands_only_at_each_tick` counts the reviews, and `a_flood_under_a_used_up_count_is_told_so_and_no_read_after_a_top_up_is` the backlog.
`scenarios/speed/busy-dispatcher.toml` plays the tester's load on real processes, with its limit. It needs idle cores, so CI does not play it.
