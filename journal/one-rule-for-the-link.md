# One rule for the link, and devices that ask less of a slow group

This replaces the detectors of [the link to the leader](link-to-the-leader.md), and parts of [keeping devices off the leader](off-the-leader.md).
Unless a section says otherwise, figures are from `cargo test -p countdown-grantor --test group -- --nocapture`. That runs on a paused clock with 1 ms for each hop, so load does not change them.

## The problem

On separate machines a crowded group refused millions of reads as "no majority" beside a steady leader, and all three grantors were flooded with packets. Devices answered slowness with more load:

| Slowness | What a device did |
|---|---|
| Answers took 2 s | It sent as many packets as before, and dialled the leader |
| Its follower stalled for a moment | It dialled another, dropped that dial at the next answer, and dialled again at the next stall |
| A question about a capability's status took over 750 ms | It gave the question up, and asked again |
| One peer was silent | Every reader of it asked for routes again, although a mirror served |
| Its dial waited in a listener's queue | It gave up its place after 3 s, and dialled the others |

The link had also gained a detector for each fault that was met, and mixed them with its sockets, so none could be tested alone.

## The rule

`crates/link` takes events and the time, and gives frames, dials and the next time to look. `wire/src/group` holds the sockets.

Each path has one estimator, which times pings. An overdue answer earns the current grantor a ping. If the pong says that it leads, or is in step with the leader, the link waits.
Otherwise each other path gets a question that needs the leader, and the first to answer has the work. The current path has only a ping to answer, so a queue that all share moves nobody.

That replaced the estimator of answers and its back-off, the turns among stalled grantors, the repeat of all work after 3 s, a peer's 150 ms of grace, and the merger's own estimate.
The pacer keeps its two estimators, of answers and commits. They say whether a run may have missed a grant, which must hold across moves and with no connection.

| Ten questions a second for 20 s, and answers take | Packets before | After | Longest wait before | After |
|---|---|---|---|---|
| 2 ms | 200 | 200 | 6 ms | 6 ms |
| 300 ms | 203 | 139 | 304 ms | 453 ms |
| 1 s | 204 | 51 | 1.0 s | 1.4 s |
| 2 s | 204 | 32 | 2.0 s | 2.9 s |

In the last three rows the device used to dial the leader, and now does not. The price is that a question waits up to half as long again. Commands are never held.

| 30,000 devices dial at once (`rush.rs`, the 16 cases that both have) | Before | After |
|---|---|---|
| Longest until all have an answer | 16.8 s | 7.9 s |
| Packets, in all | 11.3 M | 8.0 M |

Stalls under faults are level, and all stay under 250 ms. A command at a follower that is cut off waits 145 ms, for 159. After all grantors restart, work resumes in up to 200 ms, for 150:
a dial that work waits for now doubles its rest from 20 ms and not from 4.

**Lines did not fall.** The link had 1,989 lines without its tests, and has 2,195. The rules shrank, but the interface between core and sockets and four new bounds on load cost more.
Its named durations went from 14 to 12.

## The name of a refusal

Only the link can tell a slow group from a missing one, so a peer asks it why a read has waited in vain. In the lab, with syncs of 1.8 s on every grantor for 7 s, 384 reads had been refused as "no majority".
With the link's word 541 were refused, all as "overloaded". Those are single runs. A device that cannot finish a handshake with any grantor, and has not been told that one has no room, still says "no majority".

## What each rule gains

Each was switched off by itself at `876b3e8`, by a patch that was not kept. Stalls are the longest of the cases in `link.rs` and `outages.rs`, where all rules together give 200 ms.
Waits and packets are from `crowd.rs`, with 56 peers and 40,000 reads a second.

| Rule | Without it | |
|---|---|---|
| **Ways to the leader** | | |
| A peer goes directly | A refill stalls up to 5.9 s, and a crowded leader's successor does not work off its backlog | Kept |
| Through a follower | A peer that cannot reach the leader is never refilled. Other stalls reach 784 ms | Kept |
| Through a merger | At four times the leader's packets, reads wait 23 ms for 4.7 at the mean, and 53 for 7 at p99 | Kept |
| **Detectors** | | |
| A newer term exposes the old leader | 1,473 ms | Kept |
| A follower that says it is out of step is left | A command stalls 1,504 ms | Kept |
| One that says it is in step is believed | Devices dial whenever commits are slow, and ten tests fail | Kept, for 3 s |
| Another path must answer a probe first | Devices move back and forth among slow grantors: 203 packets for 46 | Kept |
| A merger is left when the leader answers first | A paused merger's members have their reads refused | Kept |
| A merger has an estimator of its own | No change | **Deleted** |
| Quick answers undo a slow pong | No change in these. One cut then slows the answer to the next, as `crates/link/tests` shows | Kept |
| A peer at a follower reports again after 5 s without a notice | An idle peer never hears of its removal | Kept |
| **Dials** | | |
| A new connection beside a silent one | 933 ms after a cut ends | Kept |
| Work that waits dials every 200 ms | A command fails after the group restarts | Kept |
| A second dial waits 150 ms | Every device dials twice, and a crowd causes an election | Kept |
| A third waits 400 ms | Three elections | Kept |
| A device that has met a crowd waits in one queue | 22 s for 9.5, and 36% more packets | Kept |
| The leader is the last resort | A third of the devices dial it | Kept |
| A command may dial the leader once its follower is silent | No change | **Deleted** |
| A command that is at the leader stays there | No change. It may be sent twice, and its id makes that safe | **Deleted** |
| A device's first question stays at the leader | 12% more packets in a crowd, but see below | **Deleted** |
| Spare connections stay for 15 s | 9 dials for 1, in ten short stalls | Kept |
| An evicted device stays away | It returns at once, and evicts another | Kept |
| **Pacing** | | |
| Questions share packets | 203 packets for 46 | Kept |
| Pings thin out in a wait | 38 pings for 7, with syncs of 1 s | Kept |
| An idle peer seldom pings the leader | Five times the pings | Kept |
| A peer tells the grantor that it leaves | That grantor goes on sending it notices | Kept |
| The leader's gap | The leader's card is never idle at twice its packets | Kept |
| A waiting read adds a second batch in flight | Reads wait 2.4 ms for 2.0 at the mean, with 6% fewer packets | Kept |
| Routine reports wait four round trips | 21% more packets | Kept, and now tested |
| A member has up to 8 batches in flight | No change here. [The forecast](forecast.md#two-batches-in-flight-were-too-few), where a merger answers in 4 to 6 ms, has a p99 of 13.6 ms for 10.8 | Kept, and now tested |
| **The rest of the pacer**, by `cargo test -p countdown-budget` alone | | |
| A long path has more batches in flight | A steady reader 40 ms from the grantors never stops waiting | Kept |
| A run judges its distance again | A laptop that moves away on one connection still counts as near | Kept |
| A run renounces when the leader is silent | A peer that cannot hear keeps its window | Kept |
| It sends one more batch when an answer is overdue | A lost batch or grant is never made up for | Kept |

## A burst of answers deposes the leader

The 16 cases of `rush.rs` passed by luck. Over 24 cases in which devices do not know the leader, 8 to 11 had elections, in six variants of the link. The old link was not run on those cases.
A trace of the cards showed the same thing in the two cases that I followed. Devices that had met the leader first stayed for their one answer. Their questions all waited for one round among the grantors, which the followers' queues held up for seconds.
Then the leader answered them all in one instant, and its beacons waited 280 ms behind that.

Closing spare connections to the leader changed nothing, and nor did fewer dials. Now a device at the leader looks for a follower at once, and none of the 24 has an election, for 3% more packets over all 48.
`rush.rs` has two more spreads. The leader still sends the answers of one round together.

## Patient dials

A dial whose machine has answered keeps its place for as long as the listener allows. That saves 14% of the packets in 48 such cases. After one grantor has had no room, a device dials no other meanwhile.
A join adds a second dial only after 3 s, and sits out a crowd for up to two minutes. So a join whose first grantor is paused takes 3 s. The rules for joins were tested only on the pure link.

Other calls still add a dial after 150 ms, as a paused grantor's kernel also takes the socket, and nothing tells it from a queue in that time.

## Relays

`faults/relays-fail.toml`, in debug builds against the last release, on 32 cores with a load average near 80. One run before, and two seeds after.

| Fault | Cause | Longest stall before, ms | After |
|---|---|---|---|
| The relay is paused | A reader gave a silent connection 1 s before it dialled again, and then gave the peer's own addresses 100 ms | 1,241 | 265 to 411 |
| It is killed | | 36 | 105, 286 |
| Both restart for 300 ms | | 525 | 536, 586 |

Late reads fell from 10.8% to 2.0 and 3.1%. **The target of 250 ms is missed.** A reader has to notice the silence, call the other relay and shake hands through it, which takes about ten round trips.
Only a second circuit that stands ready would save those, and it would double the relays' connections. It was not built.

Behind real routers a restart of both stopped reads for 5.1 s: once its relays had failed, a dial waited for an address that drops packets. It now calls them again, each time after half of the time so far.
This scenario did not show that stall, and `tests/cli/relays.rs` tests the rule.

`short/routers.toml` adds sleeping laptops and failing grantors. Over four seeds, leaving a silent relay at once took the longest stall from 0.9 to 2.7 s down to 0.7 to 1.0. Late reads were 4 to 20%, and are 5 to 16%.

## Not mended

**Home links.** `short/laptops.toml --control`, seeds 1 to 3, in the same builds. Each row takes one more thing out of the scenario.

| | Late, of the reads that a plain server delivered in time |
|---|---|
| As it is | 3.7, 4.8, 2.6% |
| No grantor fails | 4.3, 4.7, 3.0% |
| No laptop sleeps | 0.8, 1.7, 0.8% |
| No limit on the links' rates | 0.2, 0.2, 0% |

So the link to the group is not the cause there. Most is the move away from a laptop that has gone to sleep, which needs its silence, a handshake with a mirror and a logged refill in turn.
With more load on the machine, the first row was 7 and 16%, and the last release 4 and 18%.

**Followers' reads that waited 3 to 5 s** were not reproduced. With two versions a second and ten overlapping faults in 40 s, the last release had 0.04% late and a longest stall of 208 ms, and this link none and 171 ms.
A guess from reading: each new version needs a query, and a grantor that was held up inside one used to rest nine times as long.

## The name of a refusal with no majority, not mended

With every grantor cut from every other, most late reads are refused as overloaded. `fault-audit 5 --only no_majority` shows it. A trace of the peers' links found three faults, and we tried mending each. None of it was kept.

| Change, each with those before it | Overloaded | No majority |
|---|---|---|
| None | 4,280 | 10 |
| A cut-off leader still answers batches, so only a commit counts as a sign of a majority | 3,902; 3,108 | 565; 1,233 |
| Routes are no such sign either, and the current grantor's word overrules the older word of the others | 3,160 | 1,031 |

So most of the wrong names have another source. We have not traced the readers' own links, or the peer that this round restarts.
