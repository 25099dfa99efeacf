# Who waits for what, and who is recalled

**Partly replaced.** The order and the recalls remain, but parked lines are no longer replicated: see [amounts in the log](amounts-in-the-log.md).

## The problem

A line's need can go unmet for two reasons: its leaf's window is full, or a count that it draws on is dry. Five
thousand leaves may share that count. Waiting lines must be served in order, a leaf stuck behind silent peers must
not hold up the others, and a pool that runs dry must not cost a search of the pool for every line that parks.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Refuse, and let peers retry | The last units go to whoever retries fastest, and waiting becomes load |
| One queue for each pool | Its head may wait for a window on a silent peer, with everyone behind it |
| One queue for each leaf | A unit returned to the pool has to find the oldest among 5,000 queues |
| **A line waits at whatever stops it** | |

A parked line has a ticket, and stands in the queue of the nearest dry count, or in none if only its window stops
it. When that changes it moves and keeps its ticket. Everyone in a count's queue is waiting for exactly that count,
so the head never blocks the rest. Units that come back serve the queues from the root down before the line that
returned them is looked at, so it cannot take them straight back.

Only the first line to join a queue searches the pool for lines to recall. No spare unit is given while anyone
waits, and a line that gets needed units in that time is told `Recall` by the same update, so there is nothing
for a second search to find.

A parked line is what keeps a line with no units open. Otherwise the ledger forgets a settled line at once, and
[reopens it from the peer's totals](refill-protocol.md). Waking can therefore close the very line whose report is
being applied, so the report looks its line up again afterwards.

## Spare units near the end of a count

Dividing what is free by the number of live leaves would punish a busy leaf for its idle siblings. Instead, spare
units never put more of a count out on peers than stays free. A count of 10 gives a greedy first peer 5 and the
next only what it needs.

The `share` told to a line is what it could hold *now*, and 0 while anyone waits. A larger figure would have
the peer ask again and again for spare units that it cannot get.

## How we know

`Ledger::check` fails if a line waits beside units that it could have, or on an exhausted count. Random histories
call it after every step, judge promises 2 and 3 by what model peers really served, and end by spending every
remaining unit through one peer. 20,000 histories of up to 150 steps passed. As they had passed at the first try,
we planted five bugs:

| Planted | Random histories | Stories that failed |
|---|---|---|
| Forfeit an old run without proof of its death | caught | 2 |
| Return a dead run's units to the count | caught | 4 |
| Apply an overtaken batch | caught | 1 |
| Wake nobody after a top-up | caught | 1 |
| Reopen a line at zero | caught | 1 |

## Known limit

A line in the pool's queue is not looked at when a ceiling below the pool becomes exhausted. It hears `Exhausted`
when the pool next has a unit or is exhausted too, or at its own next report.
