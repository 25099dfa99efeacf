# A new job's first read

## The problem

On 213 machines a new job's first reads took 40 ms at the median and 135 to 160 at p99. A round trip to a grantor was 5 ms, and a logged refill 18. The target for p99 is 100.
Over a long link, a first file took 11 round trips from the start of `delegate`, against a target of 9.

## The steps

| Step | Round trips before | Now |
|---|---|---|
| A new process reaches a grantor: TCP, TLS, and hello with welcome | 3 | 2 |
| The routes | 1 | 1 |
| TCP and TLS to the mirror | 2 | 2 |
| The request and its reply | 1 | 1 |
| The mirror's first refill | 2, and a sync | Beside the dial |
| On a miss: the mirror's routes, a dial if the source is new, the fetch, and the source's refill | 4 to 6 | The same |

A running process that hits the cache therefore took 6, and takes 4. That is the least for a reader that must ask where to go and then open TLS over TCP.

All figures below are from one shared virtual machine of 32 cores, on cores that nothing else used. Compilers filled the others, and shared its disk and memory.

## Calls behind the hello (`f8d47cc1`)

A device waited for the welcome for two reasons. It had to see that the group was not rolled back, and a command needs a recent position as its floor.
The grantor now makes the first check itself, before it reads any call. The position that the home keeps serves as the floor, and a link that has none still waits.
Only the first dial to finish its handshake carries the calls.

`scripts/time-tools FOLDER --far cat,get:start`, with a round trip of 40 ms. Median and worst of five, in ms:

| From the start of `delegate` | Before | After |
|---|---|---|
| To its end | 180 | 141 |
| To the end of `cat` | 484; 492 | 403; 438 |
| To the end of `get` | 661; 697 | 580; 628 |

`cat` now takes 9 round trips and 43 ms, for two processes and two commits. `get` still takes about four more.

## The refill beside the dial (`73581c53`)

The follower that answers a reader's routes can work out which on-demand mirror the reader will pick, and every peer is connected to it. So it tells that mirror, which asks for 16 units as if the reads had begun.
It is only a hint: the refill is the ordinary one, and the ledger has no new rule.

`scenarios/speed/new-jobs.toml`, in turns, where a round trip was 14 ms:

| | First reads: p50 | p99 | Reads that waited for a logged refill | Logged refills a second |
|---|---|---|---|---|
| Without | 84, 84 | 139, 143 | 8.5, 8.2% | 626, 607 |
| With | 56, 55 | 125, 135 | 5.7, 5.6% | 568, 571 |

The p99 is probably the misses, which gain less. It costs the follower one more message for each job.

Routes are free, so the hint must not spend anything that a user would miss. It goes only if the reader says that a request waits, the leaf has no units out, and its count has 256 left.
My first design told the mirror at any first question for routes. A holder that only looked at its terms would then have had units at a peer.
A tool that asks for its terms before its first request gets no hint, and neither does a reader of full copies.

## The cost of routes (`f8d47cc1`)

`bench refill --routes` had jobs of 8 shots, and made routes look cheap. With the cooperative's 40 shots on 400 mirrors, an answer for a mirror was 15 KB.
It took about a millisecond on the one thread for queries, and was then encoded twice. A cold start at the target asks about 18,000 times, so each follower had seconds of queue.
On 214 machines that thread was indeed 40 to 59% busy through the start of `small-reads.toml`.

| Found by the profile | Change |
|---|---|
| 400 searches of the index, as each shot looked up every folder above it | Each folder is looked up once, and a shot takes one search |
| Each peer's shots were clipped to a scope that they lay within | That is known once for each shot |
| An answer was encoded to learn its size, and again to send it | Once |
| One thread | Half of the cores, and at most four |

`bench refill --rate 2000 --peers 20 --routes 4000`, with two cores for each grantor, so still one thread. One run each:

| | Answers a second |
|---|---|
| Before | 892 |
| Searches apart from look-ups | 1,098 |
| With the first three changes | 2,182 |
| Each peer's shots found by one table, and not by a search for each shot (`9a9ebc7a`) | 1,919, while the machine was twice as busy. No gain was shown |

The 4,000 first answers took 1.7 to 2.0 s at the median in all four. Those wait for handshakes, and behind the others' repeats.

Afterwards 214 machines showed that a follower's network is scarcer than its cores. So behind on-demand mirrors an answer now names 8 copies of a shot, and not 32. Shots with few copies lose nothing.

Between two builds that differ in these changes, the calls behind the hello, and others' work on the scheduler and on checks, `premiere.toml` went from 56% late in its first two seconds to 8%.
New jobs in `cooperative.toml` took 31 ms at the median and 121 at p99. Neither the hint nor the 8 copies were in that build.

## Not built

| Option | Why |
|---|---|
| TCP Fast Open | A listener needs a setting of the kernel that is off by default |
| The reader announces itself through its grantor, while it dials | It would cover every home. But on those machines two trips through a grantor take about as long as the dial |
| The capability in the ClientHello | It saves one round trip and not two, and a stranger could cause refills |
| The mirror asks for its routes at the hint | One round trip less for a miss, but a large answer for every job, also those that never miss |
| A dial to a remembered peer, beside the routes | A new capability has other homes |
