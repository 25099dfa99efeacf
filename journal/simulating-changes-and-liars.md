# Simulating changes of members, and a peer that lies

**Problem.** 12,000 seeds had passed at 8d05549, and yet one lost disk could undo a revocation after a change of
grantors, and one dishonest peer could make honest ones serve past a count. The simulation did change members, but
only by adding a spare and removing one again, so a group never had fewer members than it was founded with. Its only
cheat was a holder.

## Reaching the recovery bug

Each row ran against the grantor, ledger and peer of 8d05549.

| The storm | Seeds that lost history |
|---|---|
| Remove first or add first, dead members, interruptions. One member taken out during a change, then a blackout with lost disks, and returns after 20 or 600 ms | 0 of 400 |
| Those who know least return first, and the others after 2.4 s | 2 of 400 |
| The one taken out is a follower for an addition and the leader for a removal. Ledgers compared at every position, not every fourth | 4 of 600 |
| Removals preferred, and the moments narrowed | 22 of 1,000 |

Of the 22, the checker of histories named 17, a holder found an acknowledged capability gone in 3, and an assertion of
the Raft library fired first in 2. Two more seeds never finished their last change. With the new rule, seeds 0 to 3,999 pass.

- **600 ms was no absence at all.** A recovering grantor gives a silent member a second, and asks twice. The members
  that held the commit were always back in time to be heard.
- **Only some changes are dangerous.** From 3 voters to 4, every majority still has two of the old three. The old rule fails
  when an even group grows or an odd one shrinks, and the first simulation did neither.
- **A wrong guess:** that the Raft library always goes through a joint membership, which would have made both cases
  unreachable. It adds or removes one voter in a single entry.

The aim has a price: it encodes the two failures that we know. A quarter of the victims and of the returns are
therefore drawn at random, and the ordinary faults go on meanwhile.

## Noticing it

The first checker knew only what holders were told. Devices refuse a group whose log is behind what they have seen,
so they hide a second group rather than report it. `history.rs` therefore asks every running grantor for its status
and its ledger. Comparing at every position rather than every fourth took a seed from 0.63 to 0.65 s of a core.

Comparing ledgers was not enough. In the story of two removed members and a restored home, the old rule made a second
group that nobody used, and whose one new entry left the ledger as it was. So the checker also refuses a new leader
that counts a removed member among its voters.

## What the storm keeps to

- A removed member counts as an old disk only while it is switched on. Counting it for good would end all disk faults
  in a group of 3 at the first removal.
- It counts from the acknowledgment, not from the request. A removal that is logged and never commits is one of the cases.
- A dead member comes back if its removal is not acknowledged in time, since a group may rightly wait for it.
- One founder is never removed. Removing all the others showed [a stall](lost-member.md).

Three stale homes are past the limit, so that case is a story in `stories.rs` and no fault of the storm.

## The liar

Three ways were weighed, and only the last was built.

| Way | Why or why not |
|---|---|
| The real peer, with its frames changed at random | Needs no upkeep, but a changed byte seldom makes a lie that the ledger would consider |
| Messages written from nothing | Every new field breaks it, and it must guess other runs' ids and sequences |
| Overhear honest messages, and alter single fields | A lie is right in all else, and new fields come along unchanged. One file knows the fields |

It keeps some lines in good order, because only a line that holds units can lie about them. A lying mirror may
burn a count, so two checks are off while it is appointed: that no more is charged than honest peers served, and that only
dead runs forfeit. What it burns is also slack in the check of the count. In a quarter of its seeds it is not
appointed, and every check is on.

A liar that does not know of vouchers cannot forge one. That bug was shown apart, by a story against the grantors and peers of
8d05549: a mirror takes a seat for the ring's key, and a holder deposits one forged voucher of 48 units at each honest
peer. The checker stopped it at operation 1,001 of a count of 1,000. The same story without the vouchers served
exactly 1,000. It went with the vouchers.

## Planted bugs

`plant.py 150`, with the new recovery rule in place:

| Planted bug | Seeds of 150 |
|---|---|
| Wait only for the newest log's voters, as 8d05549 did | 2 (12 of 600 in an earlier run) |
| Wait for a removed member | 35 |
| Vote with an old disk | 39 |
| Acknowledge an append before it is written | 2 |
| Never sync the log | 124 |
| Let a peer speak for another's run | 36 |
| Refill a peer that is not appointed | 16 |
| Believe any totals | 38 |
| 64 units for each peer | 78 |
| Reuse a dead run's units | 50 |
| Take any new run for proof that the old one is dead | 5 |
| Settle a unit before its reply has left | 11 |
| Apply a retried command again | 60 |
| Forget a lost batch | 80 |
| Deliver unverified bytes | 52 |

Two are caught by little more than one seed in a hundred, so the script now runs 400 by default. "Acknowledge before the write" was
once caught by 19 of 60, mostly through the Raft library's assertions. Why that fell was not traced.
