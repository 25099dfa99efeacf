# One scheduler for a reader's requests

This replaces [the score](choosing-a-peer.md), spilling, and each read's own search for a peer.

Its rules for leaving a home, and its figures for overload, are replaced by [a later entry](keeping-homes.md).
Its bound on open reads, and its rule for refusing a backlog, are replaced by [another](starved-readers.md).

## The problem

Each read chose its peer by itself, from a score that could not see the reader's own backlog. Nothing bounded the open reads but a refusal at 8,192.

| With release 0.5 | Result |
|---|---|
| `scenarios/speed/slow-mirrors.toml`: a job needs two of seven mirrors | One served 35,798 reads, and the other six none |
| 32 cold on-demand mirrors, offered 20,000 reads a second | 716 a second came within 200 ms |

## Designs

| Design | Verdict |
|---|---|
| Add homes beside the score, as [the prototype](trials-of-homes.md) did | It leaves the unbounded queue, and reads that cannot move |
| A bound for the whole client, as in [the trials of overload](trials-of-overload.md) | Not built. Reads that wait for one cut-off peer would fill it, and hold up all others |
| **One state machine, with a bounded lane for each leaf and peer** | Chosen. A read stays unsent until its peer has room, so it can move for free, and an outage needs no queue of its own |

**Who may be refused.** Refusing every read that has queued for 2 s would refuse a program that reads a list of 1,000 files over a slow link. That program's backlog has a constant length.
So newest first, and refusal, begin only while a backlog keeps reaching new highs. The tools also say that they block.

**Repeats.** Asking a second copy for a block that trickles can cost a unit, and an exact count must suffice. So it is done only with units that the caller says are spare.

**Load.** Peers' reports of their load are no longer used. They had evened the load and gained no time.

## The tail

Eight jobs read from eight servers on six cores, with connections throttled to 25 to 200 MB/s, as in the prototype's trials. Each figure is one run, for seeds 1, 2 and 3. The machine's other cores were overloaded throughout.

| | Surge p50, ms | Surge p99 | Surge late, % | Longest stall | Waited for units, % | MB fetched by a server |
|---|---|---|---|---|---|---|
| Release 0.5 | 0.8, 0.7, 0.5 | 590, 770, 17 | 3.5, 3.0, 0 | 1,286, 1,277, 1,296 | 3, 8, 0 | 87, 76, 82 |
| One home, logged refills (seed 1) | 3.5 | 113 | 0.01 | 796 | 30 | 99 |
| One home, checks (seed 2) | 0.7 | 54 | 0 | 170 | 12 | 76 |
| Three homes, logged refills (seed 1) | 0.8 | 12 | 0 | 90 | 2 | 107 |
| **Three homes, checks** (seeds 2, 3) | 0.6, 0.6 | 10, 9 | 0 | 90, 80 | 0 | 108, 94 |
| Plain | 0.3, 0.3, 0.4 | 6, 4, 4 | 0 | | | |

One home with logged refills had a worse median than 0.5, and 1.4% late reads while a server was paused. Its overflow goes to peers that hold no units. Three homes are the default, and fetch 1.15 to 1.42 times the bytes.
The job on slow mirrors now uses two, and its longest stall was 99 ms, with one home.

| p50; p99 in ms, two runs in turn | Release 0.5 | Three homes, checks |
|---|---|---|
| 8 reads a second | 0.74; 3.5 and 0.70; 3.1 | 0.74; 2.9 and 0.67; 2.0 |
| One copy | 0.62; 2.9 and 0.56; 1.8 | 0.56; 2.4 and 0.56; 1.9 |
| A reader 40 ms away | 43; 46 and 43; 45 | 43; 45 and 43; 45 |

A farm behind a laptop was not timed.

## Why a frozen home costs 70 to 100 ms

Choosing among homes steers only new reads. One that was sent waits for the verdict of silence: 20 ms until a ping, 50 without an answer, and then another peer's answer.
In a story at 1,000 reads a second, at most four reads are caught so. A shorter wait would charge a second unit whenever a healthy machine is late, so it stays.

## Overload: better, and the targets are missed

`scripts/time-overload`, one run each, in thousands a second within 200 ms. The new build has three homes and checks. Its mirrors fill at a paced rate, and read nothing ahead while fetches are slow.

| | Release 0.5 | Now |
|---|---|---|
| A ramp through 22, 27, 33, 40 and 48 | 21.8, 9.6, 0.3, 0.4, 1.0 | 21.2, 24.1, 19.7, 12.1, 5.7 |
| Warm, at three times the peak | 1.8 | 1.7, with the generator itself 1.5 s late |
| Then at 0.35 times, each second | 0, 0, 1, 1, 1, 1 | 1, 1, 2, 3, 7, 8 of 8 |
| Cold, at 0.7 times the peak | 1.2 of 14.5 | 8.8 of 16.2, and nearly all from the tenth second |

The aim was 90% of the peak at three times the load, and a backlog that clears in 2 s. The cause of the miss is not traced. Two suspects:
the bound is for each lane, so every further peer that a leaf tries adds 64 open reads; and an idle peer answers a ping quickly even when its cores are full.
One bound for all of a leaf's sound lanes is the next thing to try.

| Cold, at 20,000 a second, before the mirrors' changes | In time |
|---|---|
| Release 0.5 | 0.7 |
| The scheduler, logged refills: one home; three | 2.2; 2.1 |
| Three homes and checks, for 10 s and not 15 | 1.2 |
| The same, and a folder keeps to one home while fetches or all homes are slow | 3.5 |
| That, and no other peer at all while fetches are slow | 2.3, so not kept |
| No on-demand mirrors | All |

Runs of this load vary severalfold, so those single gains are unproven. Runs with 24 open reads, and with no moves at all, were spoiled by other work on their cores.

## Wrong guesses

| Guess | What showed | The rule now |
|---|---|---|
| Overflow should go to the quickest other peer | An idle one always looks quickest, so a job that needed two mirrors used six | The first that will do, of three |
| A reader can see that all homes are slow | The home that it does not use looks quick | Only slow fetches keep a folder to one |
| A pong times the peer | It waits behind the reader's own long replies, which sent a stream to the publisher | Such samples are left out |
| Each connection is silent by itself | Three to one peer take turns on its link | Bytes on one excuse the others, for a second |
| Whoever answers first after a silence is alive | After a gap on the reader's side, a read paid twice | A peer that was silent too must speak for 20 ms |
| Progress may earn a read 7.5 s | One early reply ahead of a read made it last 10.5 s | 5 s, as before |
| Reviewing every read at each news is cheap | It took a seventh of an overloaded reader's time | Backlogs at sound peers are skipped |

## Size: missed

The aim was far less code and far fewer timers. Without tests, the read path had 3,607 lines in 18 files, and had 4,182 in 25 when the scheduler landed. Named durations went from 25 to 22.
The score, the queue of searchers and the signals went. Lanes, homes, overload, several connections and a shell around the pure core came. Nearly every rule for faults stayed, as each has a test.
