# A leaf keeps its homes through passing trouble

This changes [the scheduler's](one-scheduler.md) rules for leaving a home.

## The problem

[On 213 machines](homes-and-lines-on-213-machines.md), `small-reads.toml` was 49% late, with 6 to 28 logged refills for 100 reads where a steady leaf needs 1.3. On one machine, three times the peak load left a fourteenth of the peak in time.
Reading the code for things that slowness sets off gave four.

| Loop | The rule now |
|---|---|
| One late commit made a pong say "cut off", though the peer had a reserve. The reader avoided that home for 2 s, *released* it, and began cold at another. So reserves went back just when they were needed | A pong says so only if the connection's leaves cannot be served. A home in trouble keeps its place, and is pinged |
| "No source" for one file closed the mirror to all of the leaf's files | It binds only reads that have been told so. They try the full copies first |
| Every tick and every piece of news walked all queued reads. That took 16% of six cores in overload, and made the load generator late | Only reads that are sent, stranded or at a peer in trouble are looked at |
| Idle peers answer pings quickly, so an overloaded leaf went aside to them, and each cost a line and fetches | Short reads keep to the homes while two of three answer |

## Measuring

Real processes were of little use. The machine was shared, and runs of nearly one build were 7% and 58% late. So `testing/sim/src/farm.rs` plays the real client, mirrors and grantors on the simulated clock.
It has 30 mirrors, and 12 jobs of 500 reads a second. Figures are for 4 s, and one seed unless several are listed. Small changes move them by a few points. The switches are in commits 78e45321 and 9771cc33.

### Cold, with syncs of 100 ms

| | Late | Refused |
|---|---|---|
| The old rules for pongs, homes and "no source" | 78% | 982 |
| The new, but with the old pong | 70% | 2,817 |
| The new, but homes are replaced at once | 63% | 684 |
| **Both** | 27%, and none from the third second | 0 |
| And 128 more open reads at a mirror that only waits for fetches. 64 were kept | 26%, with a p99 of 982 ms for 1,390 | 0 |
| Instead 192 open reads, always | 40% | 0 |
| Instead reading ahead although fetches are slow | 48% | 0 |

### With full processors

Here 30 jobs read, and each packet costs a mirror 0.7 ms when cold, and 2 ms after a warm-up of 4 s.

| | Cold: late | After the warm-up |
|---|---|---|
| Both rules above | 61% | 68% |
| **No short reads aside** | 60% | 63% |
| Nor to the third home | 59% | 56% |
| A backlog that outlasts a miss spills to a home with none | 74% | 77% |
| No reads aside, and a home without units passes reads on even while fetches are slow | 81% | 88% |
| A second home must be twice as quick | 57%, and 62 against 59 on a later build | 61% |

**The first guess was wrong.** We had blamed the rule that a folder keeps to one home while fetches are slow, as one allowance then caps it. Both ways of lifting that made things far worse, since a second home fetches the same bytes again.
With distant grantors and idle processors the second way gained only 1.5% to 0.8%. The third home stays, as it is the way out if both of a folder's homes are slow.

These gained nothing or lost, and were dropped: three fetches for a leaf at once (64% against 59), newest first until the backlog has cleared (59), taking the wait for units out of a miss's time (59 against 56), and reading ahead again after one quick fetch (83 against 73, with 12 jobs).
A mirror that prefers sources to which it is connected gained nothing with 30 mirrors. With 400, arithmetic gives it about 15% fewer lines, as its order of sources is already the same for all paths.

### A third of the mirrors lost

A round trip to the grantors takes about 13 ms. Some shots lose both copies, and only the others count.

| Late, by seed | Killed: 2, 3, 4, 5 | Frozen: 2, 5 |
|---|---|---|
| "No source" closes the mirror | 3.1, 0.14, 0.58, not run | |
| It binds only that read | 1.8 with 281 refused, 0.03, 0, not run | |
| And a mirror that only bears out another is not blamed. The allocator changed too | 0.53, not run, not run, 0.53 | 3.5, 0.08 |
| **And a lost home keeps its place for 30 s** | 0.18, not run, not run, 0 | 1.4, 0 |
| Instead such reads never go to further mirrors | 0.71, not run, not run, 0.05 | 3.8, 0.08 |

A dump of a late leaf showed why. Two homes had died with 32 units. Their cold replacements got shares of the rest, and were then avoided for a dead shot. The one home that served had about 8 units, so its backlog grew. After 2 s such a backlog is shed.
That may be what refused 213 reads in one run of `lost-peers.toml`, whose record cannot tell. Keeping the place also saves a third of the mirrors' packets, as nothing is fetched anew.

## On real processes

Six cores, shared with other work at times, and 32 mirrors on two of them, as in `scripts/time-overload`. These jobs have 10 shots and not 40, since that script's warm-up had left the mirrors partly cold. Figures are thousands of reads a second within 200 ms, for two rounds an hour apart.

| Offered | Before | After |
|---|---|---|
| Warm, 24 | 22, 20 | 24, 24 |
| Warm, 36 | 24, 24 | 35, 22 |
| Warm, 72 | 27, 3.9 | 41, 29 |
| Then 8.4, in each second | 8, 8, 9, 9 and 2, 3, 7, 9 | 8, 8, 9, 9 and 7, 8, 9, 9 |
| Cold, 16 for 12 s | 5.6, 2.0 | 1.7 with the spill that was dropped, 5.7 |

`scripts/time-overload` itself ran once on the final code, on idle cores. The first column is from [an earlier run](one-scheduler.md#overload-better-and-the-targets-are-missed), and the allocator has changed too.

| Thousands a second in time | Before | After |
|---|---|---|
| The ramp's peak | 24.1 | 35.8 |
| At three times that | 1.7 | 26.7 |
| Seconds until the backlog had cleared | 5 | Under 1 |
| Cold, at 0.7 times the peak | 8.8 of 16.2 | 11.2 of 24.0 |

That is 75% of the peak, and **the target of 90% is missed**. Misses were still 2.3% of the reads offered, and their fetches are the likely loss, but that was not traced. [The cold start on full processors](bugs/cold-mirrors-fill-their-processors.md) is still slow.
The job on slow mirrors passed once on idle cores. On overloaded cores it failed once, with a stall of 2.3 s and 3,341 reads shed; the old code was not run there.

On 214 machines, with the four rules and the allocator's changes of the same hour, `small-reads.toml` went from 46% late to 14%, and the generator from 111 ms late at p99 to 22. The second fleet was calmer. `lost-peers.toml` met its targets.

## The reader's processor

Readers on machines that lose half of their time to the host still fall behind in the surge, where plain readers do not. In a profile of a lab process with typical reads, the kernel took 45%, tokio 11, the lab's own checking 8, hashing 5, the scheduler 3.5 and the client 3.
So a cheaper choice cannot cure that, and none was tried. That 30 reads of 100 "move" is only the turn between homes, which costs no message.

A source now rests three times as long between its questions about versions. By arithmetic that halves them at a round trip of 8 ms. It was not measured.
