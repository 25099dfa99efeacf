# Units that follow their reader

**Replaced.** Vouchers [were deleted](why-vouchers-went.md), and [advances](advances.md) took their place.

## The problem

[The window policy](window-policy.md) ended on a dead end: no policy that guesses can keep a refill out of the p99, because one
read in ten or twenty opens a run on another peer. On 51 machines, with reads of 1 KiB so that bytes were no limit, a plain range
server had a p99 of 2.2 ms and we had 11.3. Our refills had a p99 of 11.5. The tail *was* the commit, and a commit over a network
with a disk in it will never be as quick as a read.

The units were never far away, though. The peer that the reader had just left was sitting on 10 to 30 of them.

## Options

| Option | A move waits for | Verdict |
|---|---|---|
| Make the commit quicker | Two round trips and a write | Done too, and [worth a third](grantor-speed.md). The tail stays the grantors' |
| Leave four units on each of the reader's usual peers | Nothing, until its second burst | Not built. A job reads from about 12 peers, and riding out a 5 ms refill takes 16 units on each |
| The leader grants from a credit that the log holds for each line | One round trip to the leader | Not built. Every peer must then talk to one machine, whose packets are [already the limit](intake.md), and the leader needs a second, speculative ledger |
| One peer is the leaf's home, and lends to the others | One round trip between peers | Not built. When the home dies the ledger does not know who has its units, so it can never free the window |
| **The holder carries a voucher from the last peer to the next** | One round trip to the last peer | 8ff6b83 |

The loser that was built is the commit before that one. It is also still what a `patient()` handle does.

## Why it is safe

The first design moved units between lines in the ledger, which needs each voucher applied exactly once from whichever of two
reports comes first. Then we noticed that the promises rest only on the *leaf's* window, and passing does not change that. So the
ledger follows no voucher. Each line reports two more totals, its holding may be stale, and what is in transit is simply the
window less the holdings.

What remained was a crash. A dead peer's units used to leave the window at once. Now it may have passed them on, unreported, and
a holder could hoard that voucher while the window refills: 64 and then some. So only lines with a *seat* may pass or receive, the
ledger knows the seats, and a dead seat's units stay in the window until every other seat has reported leaving. The same step
recovers lost vouchers, so they need no mechanism of their own. Nothing in it depends on time.

Vouchers are sealed with a key that the first seat proposes, as the ledger has no randomness. Signatures would need no key, but a
peer would have to learn who may sign.

## Numbers

On a made-up clock (`sweep burst4 run20`), with 1 ms between holder and peers. Waits leave out the read's own round trip.

| Refill | Side | Reads that wait, % | p95, ms | p99, ms | Refills a read | Batches a read | Starved, of 128 |
|---|---|---|---|---|---|---|---|
| 2 ms | Adaptive | 19.5 | 2.0 | 2.0 | 0.082 | 0.089 | 0 |
| | Carried | 9.1 | 1.0 | 1.0 | 0.054 | 0.085 | 0 |
| 6 ms | Adaptive | 25.5 | 6.0 | 6.8 | 0.104 | 0.111 | 0 |
| | Announced | 6.1 | 2.3 | 6.0 | 0.082 | 0.091 | 0 |
| | Carried | 10.3 | 1.0 | 2.0 | 0.059 | 0.092 | 0 |
| 20 ms | Adaptive | 54.7 | 22.5 | 31.2 | 0.175 | 0.157 | 7 |
| | Carried | 24.8 | 18.9 | 23.6 | 0.092 | 0.114 | 10 |
| 40 ms | Adaptive | 75.8 | 53.2 | 69.6 | 0.183 | 0.116 | 22 |
| | Carried | 60.3 | 45.1 | 59.4 | 0.125 | 0.105 | 29 |

From about 20 ms on the window itself is the limit, and where the units are matters little. In runs of 10, the p99 there is a little
worse than without carrying (31.2 against 28.2, and 67.6 against 62.5).

On the 51 machines, 266,000 reads a second, one run each:

| | p50 | p99 | Refills that a read waited for | Refills a second | Peers' and readers' cores |
|---|---|---|---|---|---|
| 582f176 | 1.44 | 10.8 | 191,494 | 27,400 | 6.8, 6.6 |
| Carried | 1.38 | 6.1 | 7,964 | 14,600 | 7.5, 7.7 |

## Tuning

The first version still left 2.1% of reads waiting for the grantors at 6 ms, which is all of the p99. Changed one after another:

| | Reads waiting over 2.2 ms, % | Batches a read |
|---|---|---|
| Three bursts in stock, 24 units at a time | 2.1 | 0.069 |
| The peer that was left reports at once, since what it served still fills the window | 1.3 | 0.084 |
| Seats do not split the share, which starts at 48 | 1.7 | 0.079 |
| 16 at a time | 1.2 | 0.092 |
| **Four bursts in stock** (measured with a slightly lower mark for refilling) | 0.9 | 0.092 |
| Five bursts, 8 at a time | 0.6 | 0.125 |

## Wrong guesses

- That larger refills would be better once they are only top-ups. A grant that is in flight when the reader moves lands on the wrong
  peer, and fills the window for a round trip. Smaller ones lose less.
- That the grantors would get half the batches. They make half the grants, but the peer that was left must report too.
- That lost vouchers would be suspected too often when refills are slow. Turning the suspicion off changed no wait in the sweep.

## The price

- Three more small messages for each move: 10% more CPU on peers and 17% on readers, at 1 KiB a read.
- A voucher for a peer that has just frozen is stuck there, where an idle peer used to hold nothing. The client forgets all its slips
  when any peer falls silent, which usually makes it one voucher.
- A dishonest peer can now make honest ones serve. It was already trusted to count for the share, but a mirror of one folder lacks
  the others' bytes. The ledger sees the overdraft and gives that leaf no ring again. I wrote that it would see it within a window;
  a trial showed that a peer that is slow to hear kept honouring forgeries for many. A peer now honours at most 64 beyond what the ledger has confirmed.
  The next trial delegated a new leaf after each forgery, and got 1,536 reads from a count of 1,000. The bar now covers the grant's whole
  tree. Leaves that already have rings can still each do it once.
- A review found two gaps in the first version, both in liveness (567488f).

## Only between near peers

Every measurement above had servers on one network. The `laptops` scenario then failed `refill_wait`, at 573 ms: in 3 runs of 4, and
in none of 4 with rings turned off. Laptops sleep, and one that sleeps with a seat holds up its ring's end and whatever was sent to it. And
on a home link the trip to the last peer is as long as a refill, so the voucher had bought nothing. A client now carries units only between peers
within 5 ms of it (`238ee08`). [The second audit](second-audit.md) has the runs.

A server that freezes with a seat does the same harm. That is the price that stays.
