# The leader's queue of batches, and its cost with mergers

**Partly replaced.** The respite for mergers [was deleted](one-interval.md).

Mergers took packets off the leader, which still decides on every report under one lock. This entry continues
[what a refill costs the leader](leader-cost.md). **The peak still misses its target of 3 M a second by far.**

Everything here was measured on a 32-core machine with a load average of 60 to 180. The leader's threads waited for a core longer than they ran, and
the load's for most of a millisecond at each wake-up. So waits say little, and only the processor's time and counts are worth comparing.

## The benchmark had its own pace

`bench refill` kept two batches in flight, took no advances by default and could not be a merger. It now uses the product's pacer and listens
for members, so its figures are not those of the earlier entries. `--surge` measures an overload. Each peer offers three times what it got at the peak.

## What the surge showed

| `--surge` | Before | With the queue | And the respite |
|---|---|---|---|
| Usual rate | 50,000 | 50,000 | 100,000 |
| Served, as a part of the peak | 93% | 127% | 110% |
| Elections | 0 | 0 | 0 |
| Five revocations: median; longest, ms | 152; 175 | 95; 176 | 102; 157 |
| Times that a peer left its merger or grantor | 1,732 | 1,690 | 202 |
| p99 before; 2 s after, ms | 23; 44 | 21; 92 | 44; 30 |

One run each. A revocation of those 10,000 capabilities took 16 ms without the load.

**Commands waited behind batches.** Both of the connections' threads were either deciding or blocked on the lock, and a revocation took its turn among
200 connections of a millisecond each. Now a connection that finds the allocator busy queues its batch for a thread of its own, and goes on. The queue
also replaced the turns that batches took when the log had no room. An idle leader still answers on the connection's thread.

**An overload used up the mergers.** A member leaves when the leader answers its ping and not its batch. In a surge all did, about eight times each.
Each time they had to wait longer for a seat, and their merger was barred for 30 s. So after the surge the leader was short of both. Now it leaves
the seating alone for 200 ms after any batch has queued for 40 ms. Each member then leaves once.

Telling members in the pong that the leader is behind would keep them seated. It was not built, since a merger that stalled in an overload would then
go unnoticed for seconds. A queue that long means large batches, which cost few packets without a merger.

### A revocation still misses 100 ms

A trace of each stage found the time in the commit. The allocator outruns the consensus thread, so 1 to 2 MiB of steps are ahead of the command, and its answer
waits for their replay. Reaching the lock took 1 to 40 ms, and applying the command about 10.

| Five revocations in a surge, ms | Median | Longest | Served, as a part of the peak |
|---|---|---|---|
| **2 MiB for batches** (kept) | 118, 125, 84 | 155, 154, 152 | 101%, 114%, 178% |
| 512 KiB, while the machine was less busy | 45 | 166, for one that was sent twice; the rest under 65 | 80% |
| 2 MiB, but batches wait once 256 KiB have been replayed in a row | 124, 87 | 196, 175 | 131%, 127% |

The third left the backlog as it was. The second helps, but at the full load it would by estimate stop advances whenever a commit takes over 15 ms.
One run on a busy machine did not justify that. Parts over 100% show how much the machine's other work varied within a run.

## The cost of a refill

| In turns, two rounds | Before | After |
|---|---|---|
| Peak, M a second | 0.47, 0.49 | 0.69, 0.58 |
| Peak: the leader's µs for a refill | 2.37, 2.76 | 2.04, 2.02 |
| Storm: the leader's µs for a batch | 22.7, 23.8 | 19.7, and 28.1 with only 42% merged |
| Storm's p99, ms | 16, 18 | 15, 27 |

These went in together with the queue, and were not timed apart:

- A merger's round is decided on under one lock, in parts of 16 KiB, and the records of all its batches are read ahead together.
- The dispenser's record of a leaf is read ahead too. Finding it and its top-ups was 11% of the peak's profile.
- Reading ahead missed the fifth cache line of a capability, and a copy of a line's totals stalled on earlier stores.
  Each was 5 to 12% of the ledger's time, and both have left the profile.
- While there are mergers, entries leave 1 ms apart. At 10,000 refills a second and a fast disk each follower used 0.55 cores, all on entries, and the leader 1.4.
- A commit takes the office's lock once, not twice.

In two of six storms under half of the batches were merged, probably since merging began late. That was not seen in four before the change. The cause was not traced.

## Why not 3 M

That needs 0.67 µs for a refill on two cores, of which 0.33 under the lock. Before the fixes to reading ahead, the ledger alone, with no network, took 0.37 µs to decide on
a report and 0.21 to replay it, in batches of 100. In batches of two it took 0.61 and 0.25. At the peak the leader's time is now a third in the allocator, a third in consensus with
the replay, and a quarter in connections. The largest items are all cache misses, on about ten lines for each leaf in each of its two ledgers.

Not built:

- **One step that settles, grants and tops up.** Encoding and decoding steps are a tenth of the ledger's time, and it would save only part of that.
- **No replay at the leader**, which would adopt the allocator's ledger every so often. That is up to a fifth of its time, but not under the lock. With
  busy leaves scattered among a million, each adoption would copy a page for each leaf.
- **Another memory allocator.** The system's is 6% of the peak, and mimalloc [costs an idle peer 12 MiB](serving.md).
