# Opening format 2 after the rules changed

## The problem

Format 2 logged devices' raw frames. Every replica worked out the grants again, so the policy, parking and rings were all
part of the format. All three were about to change, and a grantor that was killed has a log past its snapshot. Replaying
that log by new rules gives other balances than the peers were told.

## Options

| Option | Verdict |
|---|---|
| Ask operators to force a snapshot before upgrading | No such command exists in the old release, and a killed grantor or a backup has had no such chance |
| Keep flags in the live rules, as format 1 did | Two flags were bearable. Rings touched eleven files |
| Replay only the commands, and forfeit every window | Wrong: whether a delegation was refused depends on what refills had taken |
| **Freeze the old rules in one module** | Chosen. About 3,000 lines, which go as a whole when format 2 is dropped |

The frozen rules work out only the state. Answers, pushes, recalls, routes and checks are gone. The text of each refusal
had to stay, which was a surprise: remembered results are dropped by encoded size, and that decides which repeats are stale.

## When to convert

Converting at start-up is wrong. Members have different snapshots and log tails, and an old entry that was never committed
can commit after the upgrade. So a replica keeps the old ledger until it applies the first entry of format 3, which is the
same entry everywhere. Until then queries see a conversion that is made on demand, and no snapshot is taken.

Parked requests and remembered results are dropped. The wire's version changed, so no process that waits for one can connect.

## The units of a ring

The first idea was to put a ring's units on its first seat's line. That keeps the count but not the window. When that seat
restarts, the units are forfeited and leave the window, while another seat's old process may still hold them from a
voucher that it never reported. Giving each seat what it last reported fails in the same way. Giving each seat the whole
amount overdraws the count.

So a stand-in run holds them until every seat is proven dead (`stand_ins.rs`). That is the only trace of rings in the live
ledger. Upgrading a peer restarts it, which is the proof. The price is up to 64 forfeited units for each leaf with a ring.

## Evidence

A generator linked against the old ledger recorded random histories, with every command, honest and forged vouchers,
repeats and malformed frames, and five snapshots in each. The test replays from each snapshot to every later one, and
compares the converted bytes.

| Check | Result |
|---|---|
| 3,000 histories of 600 steps, with 654,804 units taken in from vouchers | No difference, and every conversion passes the live check |
| The 12 histories of 400 steps that are kept, against five planted changes to the frozen policy and ring rules | All five are caught |
| Three killed grantors with snapshots at 52, 103 and 0, and two uncommitted entries on one | They show what the old release shows for the same files, and agree byte for byte |

No history is long enough to reach the limits on remembered results, audit rows, scopes or revoked records. Those parts
are the old code unchanged. The time that a conversion takes was not measured.
