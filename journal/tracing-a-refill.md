# Tracing a refill through every queue and thread

## The problem

On separate machines, 2 ms added to each sync added 9 ms to a refill. Our guess was that the peer's pacer, the intake, the proposer and the log's
writer each wait for an earlier commit, and that recalls add whole commits. We traced the voucher release (8d05549) to test that, and then the first
version of the new path (f5bfb0d), to see what was left.

## Method

Scratch copies of both got a timestamp at each hand-off, kept in memory and written out four times a second. All processes ran on one host, so they
share a clock. A script joined the stamps by run, batch and log index. It followed each refill that a read waited for, and that the first report
after the read's arrival answered. For the writer's rows it took the replica whose sync completed the majority, which was the leader for 22 to 39% of refills.
None of this is in the product.

The load was `scenarios/speed/bursts.toml`, cut to 10 s, of which the last 6.5 count: 40 peers, and 23,000 reads a second with `fsync_ms = 2`. With
`fsync_ms = 20` it was a quarter of that. At the full rate, in one run on the host at its busiest, the old code's windows could not keep up with such disks: 57% of its refills were parked, and 2,324 reads were missed.

**The host was noisy.** It has 32 cores, and other people's builds kept its load average between 22 and 135. The traced processes ran at nice -10,
in release builds without LTO. We ran each case three or more times, and the tables show the calmest, at a load of 24 to 30. At a load over 100, each change of thread cost 0.5 to 1 ms in place
of 0.1, and a sync of 2 ms took 6 to 7. Trust the columns for 20 ms most, and take no figure here for a benchmark.
The round trip was 0.15 to 0.2 ms.

## The old path

Means in ms, so that they add up. *f* is the mean write and sync, as the writer saw it.

| Stage | *f* = 3.6 | *f* = 21.5 | In *f* |
|---|---|---|---|
| Peer's pacer: from the read's arrival until its batch leaves | 6.37 | 4.06 | Depends on the load |
| To the grantor's connection | 0.19 | 0.10 | |
| Intake: until its bundle leaves | 2.08 | 9.57 | 0.45 |
| To the leader (53 to 61% came through a follower) | 0.21 | 0.10 | |
| Proposer: until its entry leaves | 1.84 | 9.04 | 0.42 |
| Into Raft, and replication to the deciding replica | 0.34 | 0.26 | |
| Writer's queue, behind the sync in progress | 2.72 | 16.54 | 0.77 |
| Write and sync | 4.34 | 21.53 | 1 |
| Acknowledgment and commit, until apply begins | 0.71 | 0.49 | |
| Apply, and on to the connection's task | 0.31 | 0.22 | |
| Back to the peer's budget | 0.24 | 0.14 | |
| **All** | **19.3** (5.3 *f*) | **62.1** (2.9 *f*) | |
| Median; p99 | 18.4; 39.3 | 60.5; 113 | |
| Refills traced; their share of those that a read waited for | 6,232; 85% | 3,303; 81% | |

The guess was right about the four queues. The intake and the proposer each space their sends over the time of a commit, as measured with the queues after them, so those
lengthen their own. The pacer differs in the two columns because it holds a batch only while the last one is unanswered, and for at most 16 ms. At the full rate that is nearly always so.
All threads and sockets together cost 1.3 to 2 ms. Raft's tasks and replication are 0.75 to 1 ms of that, so another Raft library could not have won much.

**A recall adds one commit.** The first commit parks the request and pushes the recall. The second takes the other peer's report, and grants. That report passes through all the same queues.

| | *f* = 3.6 | *f* = 21.5 |
|---|---|---|
| Refills that were parked | 5% | 9% |
| Until the peer hears "parked" | 17.0 | 51.9 |
| From then to the grant | 15.7 | 41.1 |

We had expected recalls to be a main cause. They make the tail, but the median has none.

## The new path

| Stage | Advance, *f* = 2.8 | Advance, *f* = 21.8 | Logged, *f* = 2.8 | Logged, *f* = 21.8 |
|---|---|---|---|---|
| Peer: until its batch leaves | 0.08 | 0.07 | 0.06 | 0.06 |
| To the leader's connection | 0.13 | 0.11 | 0.12 | 0.10 |
| The allocator, its lock included | 0.02 | 0.01 | 0.02 | 0.01 |
| The open entry, until it is due | | | 0.69 | 4.61 |
| Into Raft, and replication to the deciding replica | | | 0.18 | 0.24 |
| Writer's queue | | | 1.68 | 15.50 |
| Write and sync | | | 2.81 | 21.97 |
| Acknowledgment and commit | | | 0.29 | 0.36 |
| To the connection's task | 0.01 | 0.00 | 0.07 | 0.10 |
| Back to the peer's budget | 0.09 | 0.08 | 0.12 | 0.12 |
| **All** | **0.33** | **0.28** | **6.05** (2.2 *f*) | **43.1** (2.0 *f*) |
| Median; p99 | 0.28; 1.16 | 0.27; 0.53 | 6.02; 9.86 | 42.4; 62.9 |
| Refills traced | 21,157 | 5,483 | 219 | 143 |

An advance is one round trip and one wake-up at the peer, whatever the disk does. A logged refill is at two syncs. A recall now leaves at once, and so adds a round trip, the
other peer's delay in giving up its units, and no commit beyond the one that grants. Fewer than 1 refill in 1,000 was parked in these two runs, which is too few to time. In the noisiest run, 547 parked refills
took 20.7 ms on average, against 20.3 for other logged ones.

## Two waits that need not be there

**Reads waited behind their own line's spare units.** From 2.5 to 6.7% of reads still waited for the log, so the reads' p99 was a logged refill. Our first trace put
over a third of that on uncommitted credit and lapsed enrolments, by misreading reports that asked for nothing new. Stamping the leader's view of each line showed that 78 to 88% of those reads were on a line
that already had a logged grant on its way. The policy logged spare units that the credit could not cover. An advance must continue the peer's own total, so none could pass that grant, and the next
burst waited for its commit.

We tried the rule that a line which may have advances gets no spare units through the log. Three runs each, of which the last two pairs were alternated:

| | As it was | With the rule |
|---|---|---|
| `fsync_ms = 2`: reads that waited for the log | 6.0, 4.7, 2.5% | 0.23, 0.51, 0.31% |
| Read p99, ms | 23.6, 12.0, 6.3 | 1.9, 2.3, 2.4 |
| `fsync_ms = 20`: reads that waited for the log | 6.1, 5.7, 6.7% | 1.0, 1.4, 1.1% |
| Read p99, ms | 48, 43, 51 | 26, 43, 41 |

The first two runs without the rule had slower syncs and a busier host, so the third pair is the fair one. What then remains is a need larger than the committed credit (about 40%), credit whose top-up has
not committed (30%), and reads behind the logged rest of such a need (25%). With slow disks that is still over 1% of reads, so their p99 still includes a commit.

**An entry waits twice for the disk.** The leader spaces entries, and the writer then queues them again: 0.85 to 0.92 *f* in all, where one queue should give about half a sync. With 64 slots and no spacing,
the two waits fell from 2.23 to 1.66 ms at *f* = 2.6, for 5,700 entries a second in place of 740. Each entry costs packets, which are what separate machines run out of, so that is a poor trade. At *f* = 21 the 64 slots
were full, and nothing was gained. One run each.
