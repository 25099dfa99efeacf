# Peers that fall silent

## The problem

`scenarios/faults/peers-*.toml` has 12 agents at 300 to 800 reads a second hop among 40 peers. A fifth of the peers cannot hear the grantors, or 30% are
cut off, unheard or frozen. Each fault comes twice, the second time with the leader killed. No second is excused. With deaf peers, 6 to 10% of reads were
late or refused: every grant that such a peer missed stayed in the window, and its probes asked for more.

## Options

Percent of entitled reads late by 200 ms or refused, on seeds 1, 2 and 3. One run each, on 32 AMD EPYC cores with up to nine scenarios at once.
The generator ran 2 to 4 ms late at p99, and 5 to 8 in the last row, whose host was busier.

| | Deaf | Cut off | Unheard | Frozen | Refused, in all |
|---|---|---|---|---|---|
| Before | 6.3, 9.8, 7.8 | 0.27, 1.04, 0.12 | 1.08, 2.41, 1.21 | 0.91, 0.14, 0 | 2,749 |
| The client's two fixes, as in all rows below | 3.8, 8.8, 8.7 | 2.84, 0.04, 0.02 | 2.55, 1.04, 2.30 | 0, 0, 0 | 490 |
| The leader grants nothing on an unacknowledged line | 0.79, 1.40, 3.38 | 0.04, 1.41, 0.35 | 0.23, 0, 1.04 | 0, 0, 0 | 421 |
| **The peer renounces, and times one answer after a silence** | 0.02, 0.04, 0 | 0.04, 0.08, 0.05 | 0.03, 0, 0.03 | 0, 0, 0 | 0 |
| Holders also carry signed renunciations | 0.09, 0.03, 0.02 | 0.02, 0.02, 0.03 | 0.07, 0.81, 0.01 | 0, 0, 0 | 0 |
| The same, and credit leaves 24 units, not 8 | 0.09, 0.19, 0.03 | 0.06, 0.47, 0.06 | 0.08, 0.04, 0.09 | 0, 0, 0.01 | 0 |

In the row that we kept, the reads' p99 was 63, 76 and 78 ms; 88, **109** and **104**; 61, 70 and **109**; and 76 three times. So three runs of twelve miss
100 ms. The switches are in 233e33e. The longest stall was 278 ms. The shares of its two changes were not measured apart. The full size of 200 peers was not run.

The leader's rule still loses the first grant to each deaf peer. Carrying was built whole, and taken out, as it gained nothing here. It does free an
earlier leader's credit that cut-off peers tie up, so it may matter with slow commits, where 8 units are too few. We did not measure that.

## Renouncing

The plan was to close a line and open another. But a line is never granted more than 64 beyond what it has settled. So a line that holds nothing counts 64 more
as granted and returned, and no late grant can add a unit. The leader closes a line that has returned more than it got. That takes no new step in the log.
The batch asks for nothing and shows all the run's advances, so a later leader takes it too. The run takes no advance until that batch is logged.
The silence is the answer estimator's, and a late answer at least doubles it.

The dispenser model found no hole, in up to 11 M states with renunciations, even when they arrive at any later leader at any time. It found six planted bugs
in 6 to 11 steps. The deepest is a claim on a line whose renunciation never committed, which is why a claim first closes its line by the sealed totals.
Advances that wait for a top-up passed in up to 16 M states, with two more planted bugs. The production code passed 448,147 states with a pause and an election.

## What else was wrong

I first blamed the frozen credit for the stalls that remained. A dump of each waiting read's peers showed otherwise.

| Fault | Fix |
|---|---|
| A handshake that sat out a pause left a guess of seconds, and hid the next pause for up to 3.8 s | Ping at once after a slow handshake |
| An election makes every peer avoided, so a read at a peer that was really cut off waited 1.5 s | Such a read pings avoided mirrors, and a good answer ends the avoidance |
| A healed cut answers all probes together, and each doubled the peer's estimate | Only the first is timed |
| With one unit left in a window, the oldest backlog kept it | Lines take turns of 24 units. A lone read then waits 81 ms at most, and 3 ms with 4 units left. Turns of one grant ground 1,080 reads into 162 grants, against 89 |

## Home links

`laptops.toml` still misses. Near peers' refill p99 on seeds 1 and 2 was 233 and 369 ms before, and 217 and 483 in the kept row. Over all six rows it ranged from 217 to 303
and from 336 to 500, with no trend. Advances to peers up to 60 ms away gave 258 to 1,212 on seed 1, so they stay with near peers. A refill there takes about 70 ms,
and three leaders fall in 36 s. The reads' p99 was 1.6 and 2.7 s before, and 1.9 s and a miss in the kept row. We have not traced that.
