# Answering refills before they are logged

## The problem

A reader that turns to another peer finds no unit there, and waits for a refill. In the main job's traffic that is most bursts, so
the reads' p99 was a refill's. At 8d05549 a refill took [three to five syncs](tracing-a-refill.md). Even at its floor it needs two
round trips and a sync or two. The target is 1.5 times a plain server's p99 with 5 ms added to each sync, so the disk had to leave the path altogether.
Vouchers had done that for the median, and [could be forged](why-vouchers-went.md).

## What was built

First [the log came to hold amounts](amounts-in-the-log.md), with one queue between a report and its entry. That is step 1 alone. Then two
second levels were built on it, behind switches:

- **Mergers.** Peers stay with followers, which join their batches into one stream to the leader and hold no state.
- **A dispenser** in the leader. It keeps part of a busy leaf's window as committed credit, and advances from it at once.

`scenarios/speed/bursts.toml` on one quiet machine of 32 cores, 22,000 reads a second from 40 peers, 6 s, one run each, at f165b90. Waits in ms.

| Syncs 1 ms longer | p50 | p99 | p99.9 | Grantors' cores |
|---|---|---|---|---|
| A plain range server | 0.48 | 2.75 | 4.6 | |
| 8d05549, with vouchers (a later run) | 1.1 | 13.1 | 16.9 | |
| Step 1 alone | 4.2 | 6.7 | 8.2 | 1.8 |
| Step 1 and mergers | 4.6 | 7.0 | 8.2 | 2.6 |
| The dispenser | 1.0 | 3.1 | 5.6 | 1.7 |
| The dispenser and mergers | 1.5 | 3.8 | 6.1 | 2.4 |

The dispenser halves the p99 and stays. Mergers make every wait longer at this load, so peers go to the leader. The relay stays as the way
for a peer that cannot reach the leader. Mergers did help where the leader's two cores were full: 100,000 logged refills a second from 200
peers had a p99 of 14.6 ms with them and 24.8 without. The full-size target will need them, or more dispensers. See [the leader's cost](leader-cost.md).

## Where this departs from the first design

| The design | Here | Why |
|---|---|---|
| Transfers on lines of their own | An advance is an ordinary grant that is told early, and logged in the next entry | No second kind of line, and a live leader never needs closing |
| Each peer's claim stands alone, and the ledger keeps the lesser of two sums | Advances are sealed with a key from the log, so claims cannot be forged and are simply booked | With bare claims a liar could claim an honest peer's units, return them, and so free them. Seals keep `window = lines + credit` exact |
| The dispenser's own final totals close it | Only peers' claims do | A leader that lives logs its own advances. One that fell has no totals, or is cut off along with its peers |
| Enrolment lasts for the incarnation | It is for one share, and ends after 1 to 2 s without use | Only a peer that fell silent just before the leader can hold credit up |
| Credit is at most half the window | At most 48, and never the last 8 | Half misses the target; see below |

A holder could also carry signed tickets, but a ticket must name its peer, and the holder does not know the next one until it reads.
Recycling settled units after a mere heartbeat would take the disk out of top-ups too. It needs a second account of the window, so it was not built.

The rules were [model-checked](checking-advances.md). The first model was written before the code, but only one of its searches had
finished when the code was built. The full searches came a quarter of an hour later, and found no hole.

## Slow disks

With 5 ms added, a top-up takes about 11 ms, and a window holds only three bursts of 16. The first dispenser had a p99 of 13 ms there, no
better than step 1's 15. The same scenario and machine, one run each, at f165b90 (the first three rows) and 8d47500:

| Credit | Spare units | Advance when the top-up commits | p50 | p99 | p99.9 |
|---|---|---|---|---|---|
| None | | | 11.3 | 15.4 | 16.9 |
| Half of what lines leave | Through the log, from 12 up | No | 1.2 | 15.1 | 18.4 |
| All that lines leave, up to 48 | The same | No | 1.0 | 13.6 | 16.4 |
| Three quarters | The same | Yes | 1.1 | 12.0 | 15.6 |
| Three quarters | The same, with a quarter of the stock | No | 1.2 | 12.3 | 16.9 |
| Three quarters | The same | Yes | 1.2 | 4.2 | 14.3 |
| Half | The same | Yes | 1.3 | 11.3 | 15.6 |
| All, up to 48 | The same | Yes | 1.2 | 3.3 | 12.3 |
| Three quarters | Never through the log; full stock | Yes | 1.1 | 3.5 | 13.3 |
| All, up to 48 | Never through the log; half the stock | Yes | 1.1 | 2.9 | 8.2 |
| A plain range server | | | 0.6 | 3.5 | 5.1 |
| 8d05549, with vouchers | | | 1.7 | 37.9 | 55.3 |

**The wrong guess** was that the credit was too small. The trace showed that about 80% of the slow reads stood behind their own line's spare
units. A peer takes an advance only if it continues its total, so one logged grant blocks every advance until it commits. Spare units were
meant to hide the log, and put reads back on it. A line that can have advances now gets spare units only from committed credit. One serving
core lost nothing by that: 112,000 and 117,000 reads a second, against 106,000 and 116,000 at 8d05549.

The second gain was to send an advance when the top-up that covers it commits, and not when the grant's own entry does.

Credit that fills the window was best, but a fallen leader's 48 and a silent peer's 16 would then leave a leaf nothing. So credit leaves 8.

## The price

- If an enrolled peer is silent when the leader falls, every leaf of that share with credit keeps up to 48 units in its window, and refills through
  the log with the rest. If that peer is proven dead, those units are forfeited, even by leaves that it never served. [The audit](third-audit.md) saw 22 such leaves in two runs.
  Enrolling a peer for each leaf would end that, but would put every first visit back on the log. It was later [narrowed to the peer's paths](credit-and-keys.md).
- `show` counts credit as outstanding for a second or two after the last read.
- The leader carries every peer's packets.
