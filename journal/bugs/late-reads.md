# Where reads still miss the 200 ms

Area: reading. State: open.

Each costs time. Only overload also brings refusals.

## Found by

[Runs on idle cores](../runs-on-idle-cores.md), of the lab and of an independent checker.

## How it shows, and why

Each script in `scripts/known-bugs/waits` plays one fault under four readers of 300 to 500 reads a second, with ten servers. At most 0.1% of the reads may be late, and the first four scripts pass in some runs.
The figures are from debug and release builds, on eight cores that nothing else used. The disk was shared.

| Script | Late reads | Longest, ms | Trace |
|---|---|---|---|
| `late-reads-after-an-outage` | 0 to 180 of 8,100, in 12 runs | 341 | All grantors were killed. They must start and hear from each other before one leads, as promise 1 demands. In two traced runs that took about 35 ms from their first log line. The first reads were served 150 ms after the lab began the restart, though the peers redialed every 50 ms. A second's backlog then goes first |
| `late-reads-after-a-cut` | 0 to 77 of 19,100, in 8 runs | 259 | Its readers are three times as fast. A reader asks an unable peer every 100 ms, and was first served 20 to 60 ms after the cut healed. About 1,000 waiting reads then go first, at most 64 to a refill, which takes 150 ms |
| `late-reads-as-leader-and-peer-fall` | 3 to 25 of 11,364, in 3 runs | 235 | Syncs take 20 ms here. Both survivors knew the new leader after 91 ms. A read left its first peer after 115 ms and its second after 27, as neither had a leader. At the third it waited 50 to 92 ms for a refill through the log, as the dead peer holds up the old leader's credit |
| `late-reads-as-peers-lose-grantors` | 1 to 14 of 11,364, in 3 runs | 233 | A read learns only from a peer that it is cut off, and must be let go before it moves. Each such peer cost 24 to 120 ms, and the late reads met three in a row |
| `late-reads-in-a-surge` | 113,978 and 145,483 of 169,484. None was refused | 3,243 | 50 times the load is more than four windows and one lab process carry |

Where three peers go deaf [after stalls of 350 ms](earlier-stalls-delay-a-failover.md), 2 of 4,856 reads still take 400 ms. From reading, a pong that sat out a stall has raised an idle connection's round trip, and no later reply has lowered it.

When a third of a simulated farm's mirrors die, [about one load in 16](../testing-a-node-and-waiting-commands.md#two-changed-tests-read-a-second-time) has up to 1.25% of its reads late. In the two that were traced, [a job had lost all its depots](one-job-starves-after-mirrors-die.md#what-is-left-is-the-windows-limit).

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
| An outage | Redialing a grantor within 50 ms, for 200 | No clear gain: 5 of 12 runs failed, against 6 of 10. It makes four times the dials, so it was not kept |
| A leader and a peer | [Nine policies for credit](../a-leader-and-a-peer.md) | The one that was kept mends syncs of up to 10 ms |
| Peers that lose the grantors | [Pinging as many others as have failed](cut-off-mirrors-use-up-the-wait.md) | Kept, from the fourth peer on. Moving sooner would try every peer whenever the grantors are merely slow, and slow them more |
| A leader in a crowd | [Several ways to start its successor](../one-interval.md) | The best was kept. Only fewer packets would do more |
| A surge | Nothing | It is a limit of capacity, and [the backlog clears](../runs-on-idle-cores.md#overload) |

## Overload with full readers

This is `scripts/time-overload`'s warm run, with fewer cores for the readers. The mirrors' peak is 19,800 reads a second, and they are offered 58,000 for 8 s. The switches put back what [commit 6cbc703f](../starved-readers.md#what-it-costs) changed, one at a time.

| The readers' cores | Switch | Thousands a second in time | The generator's lateness at p99, s |
|---|---|---|---|
| 5 | | 17.4, 23.0 | 0.01, 0.00 |
| 2 | | 15.7 once, and 2.2 to 7.0 in ten more runs | 0.2; 0.3 to 1.5 |
| 2 | A queue of 100 ms at the peer for starved readers too | 9.5 | 0.6 |
| 2 | Shedding after 2 s of growth, for 4 | 6.3, 2.9 | 0.3, 0.7 |
| 2 | New: shedding the first 2 s of backlog gradually | 7.2, 4.1, 2.6, 2.2 | 0.2, 0.3, 1.7, 1.4 |
| 1 | | 1.7 | 5.1 |
| 1 | The queue of 100 ms | 1.7 | 4.2 |

No switch moves the figure beyond the spread of equal runs, so neither suspect is confirmed, and nothing was changed. The figure follows the generator's lateness: a read counts as late from when it was due, and most are late before the client has seen them.
Several of these runs had not recovered 6 s after the load fell. The figure often falls in the second second, before anything is shed. A profile of the readers' cores is flat, with 4.2% in the busiest function and 2.2% in the scheduler's tick.
So starting and refusing the excess takes the time that serving needs. Refusing a read before it costs anything would help, but would refuse reads that a short surge lets through today.

## Test

The scripts above, `a_leader_that_falls_under_ten_times_its_packets_makes_no_read_late` and `no_job_is_late_when_a_third_of_the_mirrors_die`. All are expected to fail.
