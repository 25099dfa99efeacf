# Amounts in the log, and policy at the leader

## The problem

At 8d05549 the log held peers' raw reports, and every replica ran the policy on them. So each change to the size of a grant was a change of the
stored format. That is why [the migration](format-migration.md) has to keep 3,000 lines of old rules. `impl Ledger` was spread over 18 files, every field of
a capability was public, and the policy's answer reached an assertion unclamped. A refill also [waited in four queues](tracing-a-refill.md).

## Options

| Option | For | Against |
|---|---|---|
| Log the peers' asks with the policy's limits as numbers | Replicas still answer their own peers | Parking, waking and recall are policy too, and would stay in the format |
| The leader decides from the committed ledger and a small overlay | One ledger in memory | The overlay must follow top-ups, revocations and forfeits that are still in flight, which is the ledger a second time |
| The leader has only a ledger that runs ahead, and rebuilds it when deposed | Each step is applied once | Queries and snapshots need committed state |
| **The leader runs ahead on a copy, and replays like any replica** | One `apply` for both; policy is free to change; it can [answer early](advances.md) | The leader applies everything twice, and the copy's pages can double its memory |

Only the last was built. The others fell on reading.

## What came of it

- `counts.rs` is the only code that changes a count or a window. A property test replays arbitrary steps, and the ledger's check always holds.
- Parked lines are no longer replicated. A new leader learns them again from the peers, which report everything at a new epoch anyway.
- The followers' intake, its lanes and their order, the held pushes and the [early commit](early-commit.md) are gone. An epoch and a serial on each
  entry replace the lanes: an entry counts only if all of its epoch's earlier entries came before it.
- Losses have one remedy. Batches and notices are numbered, and a gap makes the peer report every open line. The recheck of each parked line went.
- A logged refill fell from 5.3 syncs to 2.2, and a stalled disk at any one grantor delays nothing (`one_stalled_disk_delays_no_refill`).

**The loss** is peak throughput. With two cores a grantor, the first version committed 0.87 M refills a second against 1.70 M, because the leader now does
all the TLS, the policy and the replay. [The leader's cost](leader-cost.md) has what was won back.

## Mistakes on the way

- The peer at first gave up on its batches in flight when an answer was late. It then never timed a slow answer, so its estimate could not
  rise, and a slow leader would have got every line again each 75 ms. Now it only sends an empty probe, whose answer shows any gap.
- A stale batch that came through a follower redirected the run's notices there. The refill benchmark hung in two runs of three.
- Two reviews found twelve more faults, none of which spent a unit twice. They are in [checking advances](checking-advances.md).
