# Where reads still miss the 200 ms

Area: reading. State: open.

Each costs time. Only overload also brings refusals.

## Found by

[Runs on idle cores](../runs-on-idle-cores.md), of the lab and of an independent checker.

## How it shows, and why

Each script in `scripts/known-bugs/waits` plays one fault under four readers of 300 to 500 reads a second, with ten servers. The figures are from release builds beside other work. Without their faults, the same runs had 0 to 3 late reads.

| Script | Late reads | Longest, ms | Trace |
|---|---|---|---|
| `late-reads-after-an-outage` | 184 of 8,096 | 360 | All grantors were killed. They must start, read their logs and hear from each other before one leads, as promise 1 demands |
| `late-reads-after-a-cut` | 543 and 577 of 19,100 | 414 | The reads that waited through the cut go first, at most 64 to a refill. These are from a debug build, with readers three times as fast. At the usual rate, one run had 554 late and one none |
| `late-reads-as-leader-and-peer-fall` | 287 of 11,364 | 462 | An election takes about seven syncs, here of 20 ms. The dead peer holds up the old leader's credit, so the backlog drains through the log |
| `late-reads-as-peers-lose-grantors` | 120 and 166 of 11,364 | 482, 600 | A read learns only from a peer that it is cut off, and must be let go before it moves. Five such peers of ten add up. With three, the longest took 177 ms |
| `late-reads-as-peers-go-deaf` | 57 to 78 of 4,856 | 267 to 456 | Each false alarm doubles the silence that a reader bears, up to 500 ms. That halves every 2 s. With no stall before it, the same fault took at most 104 ms |
| `late-reads-in-a-surge` | 107,386 of 169,484, and 44,680 refused | 3,347 | 50 times the load is more than four windows and one lab process carry |

A later run of each, with reserves and on six cores kept for timing, still showed four: 173 late after an outage, 61 after a cut, 30 as peers go deaf, and 46,922 in the surge. None was refused. The leader and a peer, peers that lose the grantors, and cold mirrors passed, but narrowly, with 9, 8 and 3 late where 11 may be. So their scripts stay.

A leader that is paused in a crowd was played on a paused clock, in `crates/grantor/tests/group/crowd.rs`. The p99 is that of the first two seconds.

| The load, in what the leader's card passes | p99, ms | Refused, of 320,000 | Back at 10 ms or less |
|---|---|---|---|
| 2 times | 163 | 0 | Within 2 s |
| 4 times | 259 | 0 | Within 2 s |
| 8 times | 481 | 0 | Within 2 s |
| Over 10 times | 1,899 | 520 | Within 4 s |

## Tried

| For | Tried | Outcome |
|---|---|---|
| An outage, or a cut | [Refusing more of the reads that wait](../waiting-reads.md#an-outage-with-many-mirrors-tried-and-not-kept) | No clear gain, and it failed reads that would have been served |
| A leader and a peer | [Nine policies for credit](../a-leader-and-a-peer.md) | The one that was kept mends syncs of up to 10 ms |
| Peers that lose the grantors | [Pinging as many others as have failed](cut-off-mirrors-use-up-the-wait.md) | Kept, from the fourth peer on. Moving sooner would try every peer whenever the grantors are merely slow, and slow them more |
| Deaf peers | [A fixed silence of 70 ms](../choosing-a-peer.md#moves-that-made-things-worse) | On 213 machines its false alarms moved reads, which made more of them |
| A leader in a crowd | [Several ways to start its successor](../one-interval.md) | The best was kept. Only fewer packets would do more |
| A surge | Nothing | It is a limit of capacity, and [the backlog clears](../runs-on-idle-cores.md#overload) |

## Test

The scripts above, and `a_leader_that_falls_under_ten_times_its_packets_makes_no_read_late`, which is expected to fail.
