# Intake: keeping batches in order through a change of leader

**Replaced.** Followers no longer merge batches: see [amounts in the log](amounts-in-the-log.md).

## The problem

A replica merges its peers' frames into bundles, undecoded, and forwards them to the leader. Several are
in flight. A leader can refuse one and accept the next, for instance when it is elected between the two.
The ledger ignores a batch whose sequence is below the run's highest, so the repeat of the first would go
unanswered, and a line that appears only there would wait for good. Repeats are harmless, but reordering
is not. I found this by reasoning, before the first version.

## Options

1. One bundle in flight. Order is then free, and a refill waits for up to two commits.
2. Let the leader reject gaps. A new leader does not know where each stream stands until it has applied
   its whole log.
3. Number the bundles, and have the state machine skip one that is out of turn. Each bundle also says how
   far its sender has seen them applied, so the table of turns may forget a stream and stay at 64 rows.

I chose 3. It costs a few bytes in a bundle, and lets the leader drop anything at any time. Senders repeat
on a failure or a new leader, not on a short timer, so overload breeds no duplicates. A test sends 3,000
batches through a follower while the leader is killed, and sees each answered once and in order.

Commands have a stream of their own, two spare slots among the leader's entries, and the connection that
carries votes. A revocation waits only for the refills that are already in the log.

## How many in flight

`countdown-lab bench refill --seconds 3`, closed loop, release build, three grantors on two cores each.
The same number of bundles for each replica and of entries at the leader. Two rounds:

| In flight | Refills a second | p99 |
|---|---|---|
| 1 | 705,000; did not start | 60 ms |
| 2 | 779,000; 1,304,000 | 57; 55 ms |
| 3 | 721,000; 1,220,000 | 63; 57 ms |
| 8 | 1,392,000; 1,475,000 | 39; 29 ms |

The machine's load average was 120-130 on 32 cores, and the grantors got 0.5 to 1.4 of their two cores.
One setting varies by 1.7 times between rounds, so this decides nothing. It hints that more in flight
helps when threads wait for a core. I kept 3, because a revocation waits behind whatever is in the log. A later
comparison is in [grantor-speed.md](grantor-speed.md).

One run with 1 in flight at an offered 100,000 a second managed only 43,000, with a p99 of 2 s and nearly
idle grantors. Its repeat held the rate, with a p99 of 41 ms. The likely cause, a stalled disk,
is in that file too.
