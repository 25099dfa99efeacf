# Why overload did not clear

## The problem

On 639 machines one hiccup turned 1.6 M reads a second into a tenth of that, for good ([scale.md](scale.md)). The suspects were
readers moving to mirrors, and a wake-up that is quadratic in a leaf's lines.

Pausing the grantors of 51 machines for a second showed something else. In the quarter second after, they made 379,000 grants a
second for 790,000 reads: **two reads to a grant**, where eight was usual. The work for each read quadrupled just when the grantors were
behind. A group with less than that much in hand can never catch up.

## The cause

A line gets at most three quarters of what the others leave. So 48 units that came back went out as 36, 9, 2 and 1. Each piece was
served, reported and split again, and pieces merged only by chance. In a story with 16 backlogged peers, 1,080 reads took 602 grants.

## Options

`sweep carried stall 150`: the grantors stop for a second, and can then handle 150 reports and pushes a second for each agent, about
three times the calm load. Each rule withholds a grant that is smaller than both the line's need and the least piece.

| Withhold when | Least piece | Backlog lasts | Refills a read | Can it deadlock? |
|---|---|---|---|---|
| Never (aecec37) | | Until 5 s after the load ends | 0.297 | |
| The same release has just served another line | 8 | 2.13 s | 0.084 | No |
| | 16 | 0.82 s | 0.061 | No |
| | **24** | 0.79 s | 0.061 | No |
| Two parked lines hold units | 16 | 0.70 s | 0.058 | If both are silent |
| Any two lines hold units | 16 | 0.56 s | 0.056 | If both are silent |
| The first rule, or any parked line holds units | 16 | 0.44 s | 0.054 | If it is silent |

The quicker rules wait for units that may never come back. A way out through the line's recheck works, but at 12 units every 250 ms.
The rule that we kept always hands out something when units return. The story now takes 96 grants.

It has a price. A remainder can sit unused for a round trip, so a leaf that has lost most of its window to silent peers is up to a
quarter slower: 20 ms from the grantors, 10 leaves of 128 starve where 6 did. `Ledger::check` had to allow for that remainder, and is
to that extent weaker. Log entries of format 1 are still replayed by the old rule.

## Moving to mirrors

That suspect was real too: a read that had waited 100 ms moved, which tripled a leaf's lines. A client cannot tell a peer that is cut
off from one whose grantors are slow, but the peer nearly can, so its pong now says whether they answer it. When the whole group is away
every peer says no, and a client stops after three.

We changed that first and took it for the cure. With slow disks and a pause of a second, on 51 machines, the backlog looked just
the same afterwards: 318,000 grants a second at its start, and six seconds to clear.

## The cure made the other suspect real

I first left the quadratic wake-up alone: its loop ends when the window is full, and the old rule filled it in four or five turns.
But keeping a remainder means that the window never fills, so each wake-up attended every line, each in a pass over all. Nothing
smaller than the full load showed it. At 1.6 M reads a second on 200 machines it filled the ledger's thread for ten seconds after a pause of one.
`5e930fb` passes over lines that would get nothing, and a parked line asks less often the longer it waits.

200 machines, 1.1 M reads of 1 KiB a second, and all grantors paused for a second in the surge. One run each:

| | Median read before the pause | Refills a second | After the pause | Reads missed |
|---|---|---|---|---|
| `582f176` | 7 ms | 173,000 | Never recovers: 1.1 reads to a grant | 17.8 M |
| Rings and the remainder | 1.5 ms | 76,000 | Clears in about 12 s | 6.3 M |
| With the wake-up fixed (`0ec9f82`, other machines) | 1.5 ms | 80,000 | Clears in 3 s | 7 |
