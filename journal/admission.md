# Admission: a crowd divides one window, and only the peer can say that there is a crowd

[Pacing a crowd](pacing-a-crowd.md) has replaced this rule. It changed [the bound on open reads](starved-readers.md), and how [the scheduler](one-scheduler.md) reviews a backlog.

## The problem

At twice the peak, 200 light jobs had a tenth of it in time. Each lane may keep 21 reads open however slow its peer is, so 600 lanes make a queue of over a second, and no order of a backlog helps.
And when one folder's 48 mirrors lost the grantors, a fifth of the other folder's reads were late, as every stuck read was placed again at each piece of news.

The limit is the peers' own rate. With one read open in each of 600 lanes and 8,600 replies a second, the queue is 70 ms, so a burst of four takes 280. **One read for each lane is the floor of any rule at the reader.**

## What a reader cannot know

A slow path needs many reads open, and a crowded peer needs few. One reader sees the same in both: its delay does not fall when it sends less.
So a lane that lags says `Late`, and the peer answers with its rivals, or with 1 if under half of its readers have said so. The peer measures nothing, so this holds for a full link as for a full processor.

The rule, in `crates/scheduler/src/admission.rs`, is the larger of two terms:

| Term | Value |
|---|---|
| By rate | What the lane is served in a round trip and 100 ms. That is 50 ms among rivals, and 250 for a starved reader that has none |
| The least | 64 over its homes. Past a lag of 20 ms it falls with the square of the lag, down to 64 over its rivals |

## Designs

The commit "Try rules of admission, behind variables" has the losers. `crates/scheduler/tests/crowds.rs` is the model: six peers, each with one queue for replies and pongs, and jobs that ask in bursts of four.
Figures are the part of the peak that is in time, in the third second of the surge. Each row adds to the one above, unless it says "instead".

| | 30 jobs, twice | 100 jobs, twice | 100 jobs, four times |
|---|---|---|---|
| The old rule (seconds 2 to 4) | 0 | 0 | 0 |
| The least is 64 over the rivals, once the peer has said | 85 | 0 | 0 |
| It falls at once with the lag, and the peer's first answers assume a crowd | 92 | 56 | 0 |
| No extra read in the term by rate | 92 | 61 | 0 |
| **The lag counts answers that end a silence** | 93 | 73 | 93 |
| Instead a target of 100 ms among rivals | 92 | 69 | 87 |
| That, and instead a limit that each reply moves toward the target, as FAST TCP does | 73 | 0 | 0 |
| That target, and no pings within a known queue, against pings | 92 against 92 | 69 against 69 | 87 against 88 |

The limit that each reply moves needs an extra read in each round trip to be fair, and 50 lanes' extra reads are the whole target. It also overshot a lone peer's queue.

Before the model, four variants played on 32 idle cores, three times each. None had the lag in its least. Figures are thousands a second in time, at twice the load.

| `scripts/bench overload` | Processors, 12 jobs | Processors, 200 jobs | Links, 200 jobs | Cold, 0.7 times |
|---|---|---|---|---|
| Release 0.7's rule | 16.5, 19.8, 23.7 | 0.7, 1.3, 4.4 | 0.8, 0.8, 0.8 | 7.7, 9.5, 9.2 |
| By rate, 25 ms, at least 64 | 27.2, 28.7, 28.6 | 2.7, 2.0, 1.9 | 0.8, 0.8, 0.8 | 11.1, 11.1, 10.8 |
| By each reply, at least 1 | 25.2, 29.1, 24.9 | 2.0, 1.4, 1.9 | 2.9, 2.9, 2.9 | 12.2, 11.7, 9.0 |
| By each reply, with rivals | 21.8, 28.6, 23.8 | 1.5, 1.7, 2.2 | 1.3, 1.2, 1.2 | 11.1, 10.1, 10.1 |
| By rate, with rivals | 23.6, 28.5, 26.0 | 1.5, 1.8, 1.7 | 2.2, 2.2, 2.2 | 11.1, 11.4, 10.4 |

The new rules' runs had the box to themselves less than the old one's, as four played the same case at once.

## What was kept, on real processes

**The kept rule has not played on idle cores.** These are one run each, on 14 cores of a machine with a load of 90 to 100, in thousands a second in time. The generator was late in most, so only large differences count.

| At twice the load; at four times; then at half | 0.7's rule | Now |
|---|---|---|
| Links, 200 jobs. The load is 7.1 | 0.8; 0.0; 0.3 of 3.4 | 4.4; 3.6; 2.3. An earlier, calmer run had 4.5; 5.1; 2.4 |
| Processors, 200 jobs. The load is 7.1 | 4.5; 2.6; 3.1 of 3.4 | 4.1; 1.8; 2.3 |
| Processors, 12 jobs, whose readers were short of time too. The load is 25 | 8.6; 1.5; 3.3 of 12.5 | 18.1; 2.6; 4.1 |
| Cold mirrors, offered 16.7 | 11.2 | 9.4 |
| `archive-cut-off.toml`: late; refused | 74%; 2,984 | 2.7%; 0 |

**The target of 90% is missed for crowds, and on full processors nothing was gained.** With one read open nothing is batched, and each read pays for its own packets. Those peers served about 7,000 a second so, and 11,000 to 13,000 with long queues.
Such a crowd needs fewer lanes, as by one home for each leaf while it has rivals, or a peer that serves the newest request first. Neither was tried. Nothing was tried for cold mirrors.

## Wrong guesses

| Guess | What showed | The rule now |
|---|---|---|
| The peer's word is enough | It comes through the queue that it is about, which by then held 2 s | The least falls first, and the word raises it again |
| The measured delay of a peer will do for its lag | A queue that grows quickly is taken for a silence, and answers after one are left out | The lag is a second estimate |
| A connection that has read from a disk is no part of a crowd | Real crowds were still late. With the rule below, a reply on full links took 106 ms, and not 160 | The reply's own wait for the disk is taken out |
| One prompt answer shows that no queue stands | Peers that share a core give some. A reply took 310 ms, and 139 without the rule, in one run each | It holds only where there are no rivals |
| A stuck read that has moved has found a way out | Backlogs went from one cut-off peer to the next | It must reach a peer in order |

## Stalls are no queues

[On real machines](where-the-time-goes.md) the tail is the client's own queue, beside hosts that steal time. The model got stalls of 20 to 200 ms, with peers far from full.

| p99, ms | The old rule | The new | No bound at all |
|---|---|---|---|
| Peers lose 30% | 193 | 189 | |
| Peers lose 55% | 381 | 374 | |
| A third of the readers lose 55%, and peers 20% | | 352 | 343 |
| A third of the readers lose 80%, and peers 20% | | 607 | 381 |

**So bounds on short reads do not explain that tail, and the model does not reproduce it.** It has no long reads and no misses, and its readers never run out of processor time. Those of the fleet were 54% busy on average, and the worst lost over half of their time, so they may have.
Three changes are for streams, and none is measured by itself: short reads no longer use up the bytes of long ones, those bytes grow with the lag, and a leaf with 64 hits in a row is not kept to one home by a slow fetch, and uses a home that has no backlog.
In one run of `streams-beside-stalls.toml`, 0.1% of streams and of scattered reads were late.

## Stuck reads

A backlog at a peer in order costs nothing. Of any other, news looks at four reads at each end, and a tick at 32. The rest follow at once if those find a way out, and otherwise have a turn every 400 ms.
So a stuck read costs at most 23 looks in its life, but a tick's work still grows with an eighth of them. A door that they wait behind would cost nothing, but they could then not be refused within a second of an outage, as they are now.

## Fairness

A connection's turn at a peer was 1 MiB, which is a thousand short replies. Each request now counts as 8 KiB more. In one run of `scenarios/speed/greedy.toml`, no steady read was late, and their p99 was 15 ms. The old rule was not run beside it.
A holder with many connections still gets a turn for each, and nothing was done about a greedy holder's share of the grantors.

## Size: missed

The scheduler grew by 282 lines, of which 59 are the peer's half. The count of replies in a round trip and `Flow` went, and one duration came.
The rule for starved readers and `promote_passed_over` were to go too. Each has a story of a user's reads that were refused, and the new rule does not make it needless.
