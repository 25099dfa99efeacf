# The refill path: every refill in the log

**Replaced.** Most refills are now [advances](advances.md), which are logged afterwards.

## The problem

A refill waits for a write on two disks. Most refills of a steady reader only renew a line that the
directory already has. They could skip the log, if a majority confirms that no revocation is missing.

## How far a line may run ahead of the log

Suppose that a peer crashes together with the grantor that renewed its units. Nobody knows how many it
served. Promise 3 then forfeits all that the line was allowed, and a crash may lose at most the window. So a
leaf's lines together may be allowed 64 units beyond what the log knows to be served, *including* those
that the log granted. With four lines of 8 units, as in the benchmark, each can run 8 ahead, and every second
refill still goes through the log. A line that holds most of the window cannot skip it at all. Nor can a
line's first refill, which is the one that a reader waits for.

## Options

1. Every refill in the log.
2. A replica answers a batch of renewals from its own ledger, after a ReadIndex round that all waiting
   batches share. Any other batch goes through the log (commit `0663d96`, with `COUNTDOWN_TRY_AHEAD=8`).

The second is a prototype, and cheaper than a real one. It does not reserve the allowance from the count or
the window, forfeit it at a crash, or show it in receipts, so it keeps neither promise 2 nor promise 3. It does
not check a dismissal, and one report that needs the log takes its whole batch there. The benchmark suits it:
no line ever opens or closes.

`countdown-lab bench refill --seconds 2` at that commit, two cores for each grantor, three rounds on a 32-core
virtual machine whose host was busy in the second. The slow disk is a sleep of 5 ms before each sync
(`COUNTDOWN_TRY_SYNC_MS=5`).

| Load | Figure | In the log | Quorum round |
|---|---|---|---|
| Closed loop | M refills a second | 1.89, 1.22, 1.45 | 2.50, 2.07, 2.49 |
| | p99, ms | 20, 32, 26 | 18, 20, 20 |
| `--rate 100000` | p50, ms | 4.9, 13.4, 5.6 | 4.7, 5.7, 4.9 |
| | p99, ms | 12, 34, 13 | 12, 13, 12 |
| The same, slow disk | p50, ms | 21, 22, 25 | 18, 15, 17 |
| | p99, ms | 42, 48, 51 | 48, 45, 45 |
| | Cores used by all three | 1.4, 1.3, 1.1 | 3.3, 3.3, 3.5 |

On the fast disk the two columns were measured up to a minute apart, and the second round hit the first harder.

## The choice

The log. The quorum round raises the peak by a third or more, but the log already passes the target of a million.
The number that matters is the tail, and that belongs to the refills that still need the disk: it did not move,
even on the slow one. In exchange every promise would need a second argument, and a receipt could give only a bound.

I expected the slow disk to be its clear win. That was before I worked out how little of the window is left to run
ahead with.
