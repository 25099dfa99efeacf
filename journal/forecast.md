# Forecasting the refill path, and what that changed

The model of `scripts/many-hosts.py` missed its p99, and collapsed with hopping agents and at twice the load. Its runs took a minute each and varied by a factor of
two with the host, so [earlier trials](mergers.md#settings-that-were-tried) settled nothing. We needed to tell the protocol's waits from the machine's.

`countdown-lab forecast` plays a scenario's reads against the real `Budget` and `Allocator` on a made-up clock. Each message takes a fixed time plus a random extra.
The figures here are from it unless they say otherwise, with seed 4242 and 2 ms added to each sync. Waits are in ms. `ba6d706` has each rule of the peer and the allocator behind a switch,
and `8ec6474` is what was kept. *Steady* is `group-sixth.toml`, and *hopping* is `hopping-sixth.toml`.

## The floor

A read at a new peer needs one answer, and far more than 1% of reads are at a new peer. So the reads' p99 can be no better than an answer's.

| With 0.75 ms from one machine to another, before any change | Least possible | Steady p99 | Hopping p99 | Reads that waited for the log |
|---|---|---|---|---|
| Straight to a leader with no limit on packets | One round trip: 1.5 | 2.6 | 3.0 | 0.1%; 0.2% |
| Through mergers | Two, and up to one for the merger's last round: 4.5 | 7.3 | 7.9 | 0.1%; 0.2% |

So mergers could barely meet 7 ms on machines with no noise at all. With a mean of 1.3 ms each way the forecast is 15.6 and 17.4, which is what the model's best runs had shown.

**The hopping collapse was not the protocol's.** The forecast had none. A profile of the model found the readers' machines saturated for its first five seconds, by 18,600 handshakes
and their routes. Any later stall of those machines released a burst of overdue reads. The protocol's fault was to turn such a backlog into more work.

## A backlog cost more than the calm

The leader was given 9 µs for each report, notice and update, which keeps it about two thirds busy, and was paused for a second. Figures are for the second after it woke, with hopping agents.

| Rule | Reads served | For each refill | Allocator's real time, ms | Reads missed in all |
|---|---|---|---|---|
| As it was (calm: 179,000; 5.5; 40 to 80) | 133,000 | 5.7 | 260 to 470 | 805,000, and it never recovered |
| Waking stops at the first line that must wait | 136,000 | 5.9 | 134 | 774,000 |
| A parked line reports only when its need has doubled | 205,000 | 8.0 | 440 to 730 | 164,000 |
| Both | 226,000 | 8.8 | 122 | 39,000 |
| **Both, with fourfold in place of doubled** | 236,000 | 9.2 | 144 | 10,000 |
| Both, and it never reports a larger need | 237,000 | 9.3 | 164 | 8,000 |

The allocator's real time was taken on a busy machine, and is good to a factor of two. The forecast does not charge it.

- Each further burst at a parked line was a report. Each report also let the head of the queue have the small remainder that was being kept back, which ground the window into pieces.
- Each report looked at every parked line of its leaf, and hopping agents have 20 to 40.
- Never reporting is as good, but a line whose remainder waits on a peer that has just fallen silent would then not ask again.

We considered keeping a remainder until the next commit or a timer, and granting more than a line needs. Neither was built, since with the two rules above a backlog is cheaper for each read than the calm.
**Our wrong guess** had been that parked leaves should keep their credit. A backlog's units take one commit to go round either way.

## A third of the notices said nothing

When a report crossed a grant on its way, the leader told the line its total again after the commit, in case that grant was lost. But notices are numbered, so a peer knows when it may
have missed one. A batch now says that it has not.

| A second, steady | Batches | Notices | Updates |
|---|---|---|---|
| Before | 15,400 | 24,000 | 14,800 |
| After | 15,400 | 15,400 | 84 |

Each of those notices was a packet at a merger, or at the leader.

## Two batches in flight were too few

Through a merger an answer takes 4 to 6 ms, in which a peer gets two or three new visitors. The third waited for an answer before it could ask. With 1.2 ms each way:

| In flight | Spacing | Steady p99 | Hopping p99 | Batches a second, steady |
|---|---|---|---|---|
| 2 | | 13.6 | 15.1 | 14,000 |
| 4 | None | 11.8 | 13.3 | 20,200 |
| 4 | A quarter of an answer's time | 11.0 | 12.5 | 19,000 |
| **7, and now 8** | **A quarter** | 10.8 | 11.8 | 20,100 |
| 7 | A seventh | 10.5 | 11.8 | 22,700 |
| 7 | None | 10.8 | 11.8 | 24,200 |
| 7, and a merger starts a round every millisecond | None | 9.7 | 13.1 | 24,500, and twice the leader's packets |

More batches cost the leader time, and a seventh tipped one that was 80% busy into a collapse. A quarter gains as much for fewest. We had removed this very case once, on the word of one noisy run.
Not holding routine reports, which had looked promising in another, changes nothing.

## Spare units

With 1 ms each way, steady:

| A stay earns | Reads that wait | Reports a second | Refills | p99 | Hopping p99.9 |
|---|---|---|---|---|---|
| A unit for each read served, after the first | 44% | 56,000 | 42,200 | 8.1 | 12.8 |
| Two for each | 40% | 53,000 | 38,200 | 8.1 | 13.1 |
| **Two for each read that has arrived, after the first** | 36% | 48,500 | 31,500 | 7.8 | 13.3 |
| 8 from the first read | 34% | 46,200 | 32,000 | 7.7 | 12.8 |
| 16, and only 16 of the credit kept for needs | 27% | 41,200 | 27,600 | 7.4 | 13.8 |

Spare units hardly move the p99, but they save the leader work. The last two would also leave units at a peer after one lone read, where they are lost if it dies.

## The leader's own notices kept its queue full

This one is from the paused-clock test in `crates/grantor/tests/group/crowd.rs`, whose load jumps to ten times what the leader's card passes. Counting packets by direction showed 400 going out
for every 20 coming in. The gap bounds batches, but in a backlog each batch recalls and grants at dozens of other peers. Those notices waited only 10 ms, or 1 ms at a merger, while the queue grew to 540.
Seats and answers waited in it too, so mergers were judged to have failed.

| Notices that answer nothing wait | Backlog gone after | Reads refused | Mergers replaced |
|---|---|---|---|
| Half the gap, as it was | 4.1 s | 52,000 | 6 |
| That at mergers too | 3.3 s | 39,000 | 5 |
| A whole gap | 1.8 s | 0 | 2 |
| A whole gap, which may widen to 65 ms | 0.8 s | 0 | 1 |
| Half the gap, and half the standing queue | 1.0 s | 0 | 1 |
| **Half the gap, and twice the queue** (since capped at 80 ms) | 0.8 s | 0 | 1 |

The last adds nothing while no queue stands, and leaves the gap's limit alone, which a run on 207 machines had shown to matter.

## A change of leader at the full load

The same test stops a leader's card while its peers send through mergers, at twice the full load's packets.

| After, ms | |
|---|---|
| 100 | A successor is elected |
| 170 | The first peers reach it. All send directly, and its card is full |
| 300 | The first reads are served. Until then come claims, a commit, and logged grants |
| 460 | The backlog is gone |

A new leader now starts merging at once if 16 runs say that they were merged under the last one. It has mergers at 300 ms and not at 440, and the backlog goes 50 ms sooner. That is all it gains:
no read is late only if the whole of this takes under 200 ms. Seats that outlive a leader might do that, and were not built.

## Credit for a new job: built, and taken out

A new job's first reads wait for a commit. In `8ec6474` a delegation to one holder brought its credit, in the same entry, while its share was being read. On a small cluster, in three real runs each:

| | First reads, p50 | p99 | All reads, p99, with jobs of 4 s |
|---|---|---|---|
| Without | 7.8, 7.0, 7.0 | 15, 9.0, 9.7 | 5.3, 4.4, 4.7 |
| With | 3.3, 2.8, 3.1 | 7.6, 8.5, 8.5 | 3.7, 3.4, 3.8 |

Seed 127 of the simulation then failed. A peer died with the leader, and a capability that had never been read forfeited 48 units. That breaks no numbered promise, but the checker had to be loosened to allow it,
and the p99 still missed its 5 ms. So the rule went, and the checker is as it was.

[The timings](timing-mergers.md) have all of these together, in the real model.
