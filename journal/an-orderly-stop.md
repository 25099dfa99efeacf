# A peer's orderly stop

## The problem

At SIGTERM a peer closed its connections, and gave its units back through the log. Its readers found out from the closed socket, dialed the next peer, and waited there for a refill. When the peer came back, they paid the same again.

On a LAN that takes a few milliseconds, and the roll's slowest reads had seemed fine. The `restart` scenarios in `scripts/sites` showed the rest. Each stops and starts three mirrors in turn, under nine light jobs, three busy ones, and three with reads of 256 KiB.

## Options

| Option | Verdict |
|---|---|
| The peer hands its units to its successor | Never. A unit that moves outside the log could be spent twice after a crash in the middle |
| The peer says that it leaves, and finishes what it has | Not built by itself. It saves the replies that were cut, but the next read still waits for a dial and a refill |
| The reader sends one read ahead to the next peer | That read is late, once for each leaf |
| **The next peer prepares, while the old one goes on serving** | Two messages each way, and no new rule for units |

1. The peer sends `Leaving` to each reader.
2. The reader picks each leaf's next homes at once, since a light leaf's next read may come only after the stop. It sends them `Prepare`.
3. Such a peer waits for a unit as for a read, puts it back, and answers `Prepared`. One peer never holds the whole window, so this needs nothing from the peer that leaves.
4. The reader sends `Moved`. The peer stops when every reader has moved and has its replies, or after 1.5 s.

Until it is back at that peer, the leaf has any peer prepare before it reads there. That one rule covers the way back too.
A reader with nowhere to go says `Moved` at once, so it does not lengthen the outage of a sole peer.

To the budget and the ledger this is only a peer that serves a little longer, and a read that is given up. So the models are unchanged. Every clean stop in the simulation now takes this way, and `farm.rs` has a story with syncs of 250 ms, in which a kill makes reads late and a stop does not.

## Without a majority

The plan was to forfeit the units then. We kept what there was: the peer keeps its last totals in its home, and its next start sends them through the log before it registers. No unit reaches the successor, and the units are forfeited if that file is lost.
To forfeit always would bring back [a bug](bugs/clean-stop-in-an-outage-forfeits.md), and make nothing safer.

## Results

Late reads in the three runs of [the second series](sites.md#the-second-series):

| Scenario | Reads | Before | After |
|---|---|---|---|
| All nearby | All | 1, 0, 0 | 0, 0, 0 |
| The grantors 150 ms away | Light | 21, 11, 9 | 0, 0, 0 |
| | Busy | 14, 94, 81 | 0, 0, 0 |
| | Long | 9, 4, 6 | 0, 0, 0 |
| The readers 80 ms away | Light | 2, 0, 0 | 0, 0, 0 |
| | Busy | 114, 2, 0 | **11**, 0, 0 |
| | Long | 37, 27, 22 | **30, 32, 28** |

The slowest stop took 0.1 to 0.6 s before, and 0.2 to 0.8 s after.

`Prepare` first asked for 4 units, or 16 for a busy leaf, as announced reads. Those earn no stock, so the line ran dry once they were spent, and four reads were still late at 150 ms. It now starts a stay, as the grantor's word of a coming reader does.
The simulation's story then still had 1.1% late. The leader gives spare units only to a leaf's home, and that was still the old peer. So the reader now tells the new peer that it is one of two homes.

## What is left

- Long reads from a far peer are still late just after a move. A new TCP connection needs five round trips for its first 256 KiB, which is the 400 ms that they took. Only sending padding ahead would warm it, and that was not tried.
- An on-demand mirror prepares units, and not its cache. The first reads there may miss.
- A mirror's own fetches leave a stopping source, but prepare nothing.
- A reader that is paused holds the stop up for the whole 1.5 s.
