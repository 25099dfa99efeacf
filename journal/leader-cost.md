# What a refill costs the leader

Every peer now sends its batches to the leader, which decides on them and then replays its own decisions. Reads got
quicker, and the leader's two cores became the limit. **The peak and the storm's tail still miss their targets.** [A later entry](batch-queue.md) has the cost with mergers.

Figures are from `countdown-lab bench refill --seconds 2` with two cores for each grantor, three rounds, on an otherwise idle
32-core virtual machine (EPYC family 25). "Storm" adds `--rate 100000`. Single runs there range over a third, so only a
difference that shows in all three rounds counts. Waits are in ms.

| Idle machine | `8d05549` | `b46e6fd`, on another machine of that kind | Target |
|---|---|---|---|
| Peak, M a second | 1.84, 1.47, 1.69 | 1.18, 0.93, 0.82 | About 2.2 |
| Storm's p99 | 10.7, 12.1, 11.5 | 16, 22, 30 | 5 |
| The same with `--advances` | | 13, 15, 19 | 5 |

The final state was timed only on a busy machine, in turns with the state before this work. Other changes to the policy came
in between. The storm with slow syncs was not measured.

| Busy machine | `513b477` | `bdba055` |
|---|---|---|
| Peak: the leader's µs for a refill | 1.84, 2.23, 1.70 | 1.42, 2.04, 1.29 |
| The same with `--advances` | 1.85, 2.10, 1.74 | 2.53, 2.11, 1.93 |
| Storm: the leader's µs for a batch | 55, 40, 44 | 45, 32, 31 |
| The same with `--advances` | 34, 33, 35 | 25, 22, 30 |
| Storm's p99 | 53, 41, 29 | 56, 21, 17 |
| The same with `--advances` | 41, 29, 26 | 37, 14, 19 |

So a batch costs about a quarter less, and a logged refill at the peak a fifth less. The peak with advances is no better, and may be worse.

## The profile

`perf record` of the leader at `513b477`, on a busy machine. Shares of its time:

| | Peak | Peak, `--advances` | Storm |
|---|---|---|---|
| Reports in a batch | 100 | 100 | 4.5 |
| Connections' threads: our code and libraries | 40% | 44% | 25% |
| The same, in the kernel | 20% | 15% | 39% |
| Consensus thread: mostly the replay | 30% | 31% | 15% |
| The same, in the kernel | 6% | 6% | 13% |
| The disk's threads | 5% | 5% | 8% |
| Within those: `Arc::make_mut` | 12% | 15% | 2% |
| Within those: waking a thread, and switching to one | 13% | 10% | 28% |

At the peak the cost is in reports, and most of that is cache misses. In the storm it is in packets. The storm always fills
the leader: each peer sends its next batch when the last is answered, so a cheaper batch only brings more of them. A refill
waits its turn among 200 connections, at 30 to 45 µs each. A traced storm had a median of 10 to 12 ms, of which the
commit was 1.7.

## Kept

These went in together, and were not timed apart.

- **Pages without weak references** (`triomphe`). A write to the ledger is no longer a locked instruction. `make_mut` left the
  profile, but much of its time moved to the cache misses that it had been waiting for.
- **The replay reads ahead**, as the allocator did, and both now include every line and the holder's counter.
- **Numbers are encoded without `memcpy`**, which fell from 3.7% of the peak to 0.7%.
- **A connection reads all that has arrived before it writes**, and does not wake itself for its own answer.
- **Tasks are woken after the office's lock is released**, and a batch takes that lock once.

## Tried and dropped

Rounds A are at `585cc01`, and B at `b46e6fd`, each with the trial's settings added. Those and the scripts are in `038368e`.
Compare within a letter. Each cell has the three rounds.

| | Peak, M a second | Storm's p99 | With `--advances` |
|---|---|---|---|
| A: an empty answer waits for a notice that is already due | 0.92, 0.83, 1.03 | 28, 30, 31 | 16, 21, 27 |
| A: **it leaves at once** (kept) | | 20, 25, 26 | |
| A: one thread for connections, not two | 1.02, 0.83, 0.85 | 22, 32, 29 | 17, 18, 18 |
| A: those threads at a lower priority than consensus | 0.87, 0.77, 0.89 | 35, 35, 29 | 22, 39, 38 |
| B: **tokio's defaults** (kept) | 1.18, 0.93, 0.82 | 16, 22, 30 | 13, 15, 19 |
| B: tasks woken by another thread run every second turn | 1.06, 0.88, 0.93 | 21, 26, 30 | 13, 18, 21 |
| B: that, and sockets polled a quarter as often | | 19, 26, 29 | 17, 21, 20 |
| B: that, and one thread for connections | | 24, 23, 29 | 15, 13, 21 |
| B: that, and one batch in flight for each peer | | | 13, 21, 16 |
| B: that, and **no replay at the leader** | 0.83, 0.81, 0.83 | | |

The last only sought a ceiling, and leaves the leader's ledger wrong. A real one would adopt clones of the allocator's
ledger, and replay whenever a query came. It raised nothing, so it was not built.

## Wrong guesses

- **That one packet is cheaper than two.** Holding back empty answers was worse in every round. I did not find out why.
- **That the replay limits the peak**, since it is a quarter of the profile. Neither removing it nor removing one of the two
  connection threads moved the rate. That points to the allocator itself, which runs under one lock and whose records move
  between the cores' caches. The machine has no hardware counters to confirm it.
- **That the storm's tail is tokio's slow polling of tasks that another thread has woken.**

## What is left

The old path spread 60,000 batches a second over three machines. The leader alone handles nearly as many, but has nothing
to spare. Its tail can fall only with fewer connections or more cores: followers could merge the batches of peers that gain
nothing from advances. With all peers at their followers the storm's p99 was 14.6, against 24.8, before this work. For the peak, one step
could settle and grant, where two now close a line and open it again. Neither was built.

## A flood and a revocation

Commands waited once 2 MiB was uncommitted, while batches were taken up to 16 MiB and then dropped. So a flood could keep a
revocation out. Each kind now has 2 MiB of its own. Batches that find no room wait with their connection and take turns,
which spares their peers a repeat. Entries also go on leaving without a gap until the one that holds a command has left, where only the next did.

## Where a logged refill's time goes

Means from a trace of every stage, at `--rate 2000` (rounds A; the middle of three rounds for each cell). The slow disk
sleeps 5 ms before each sync.

| Stage | Plain disk | Slow, 4 entries in flight | Slow, 16 (kept) |
|---|---|---|---|
| In the open entry | 0.13 | 1.34 | 0.41 |
| openraft: proposal to append, and on to the link | 0.04 | 0.03 | 0.03 |
| To the follower | 0.12 | 0.13 | 0.13 |
| openraft: to the follower's append | 0.02 | 0.02 | 0.02 |
| Behind the sync in progress | 0.05 | 2.92 | 2.66 |
| The write and its sync, f | 0.29 | 5.49 | 5.50 |
| openraft: to the follower's answer | 0.05 | 0.06 | 0.08 |
| Back to the leader | 0.11 | 0.11 | 0.15 |
| For the leader's own sync | 0.00 | 0.27 | 0.14 |
| openraft: majority to the office | 0.09 | 0.08 | 0.13 |
| The peer's median; p99 | 1.20; 1.91 | 10.9; 14.3 | 9.7; 12.8 |

**openraft's tasks are not the floor.** They take 0.2 ms of a commit: a fifth on the plain disk and 2% on the slow one, and
0.4 ms in the storm. The 11 ms were one sync, half of another, and the wait for a slot. Entries now leave every sixteenth of
a commit, but no closer than 0.5 ms unless a commit takes under 2. On the slow disk that costs the leader 0.47 cores, against 0.33.

The new timing made seed 85 of the simulation find an older bug. Once openraft's leader has begun to hand over, it takes no entry,
and gives up only if its own elections are on. Ours are off, and its beacons kept the others from campaigning. So one lost
request during `grantor remove` stopped all writes for good. Such a leader's beacons now let the others campaign.

## Why syncs do not overlap

Starting a write during the last sync would save that half of f. But the store tells damage from a power cut by one rule:
only the last frame can be torn, so a bad frame with another after it is damage. With two in flight, a power cut can tear
the first and keep the second. The store would then have to set a sound folder aside, or take an acknowledged frame that has
rotted for a torn one and cut off both. A frame could name the last that was durable when it was written, but the frames that
overlap it would still be open to that doubt, and the witness would have to allow as many. Two syncs of one file also
share one report of an error. That is a weaker rule for a refill that advances have taken off most reads' path.
