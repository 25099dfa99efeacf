# Every second of a failover

## The problem

The longest stall was to be 250 ms, whatever happens to a grantor. [Beacons](failover.md) met that for a leader that dies or falls silent. Reading showed three gaps,
and tests on a paused clock showed their size (`tests/group/outages.rs`). Their network drops packets, sends a lost frame again when TCP would (after 200, 600, 1,400 ms and so on),
and lets a dial through no sooner than the transport's next socket. Outages have ten lengths, because a cut that ends just before a retry shows nothing.

| Longest stall of a refill or command, ms | Before | After |
|---|---|---|
| A cut heals and brings the majority back | 1,613 | 121 to 183, by the run |
| A 600 ms cut of some grantor every two seconds | 606 | 152 |
| Stopped grantors start and bring the majority back | 461 | 182 |
| The leader can send but not hear (real processes) | 887 | 88 to 108 |

## Links that a cut left stuck

| Option | Verdict |
|---|---|
| Close a connection that is silent for 70 ms | A busy machine would lose every call in flight, and a closed connection starts an election. Not built |
| Ask the kernel for a shorter back-off | Not portable, and the simulation could not see it. Not built |
| Dial beside it, and keep whichever speaks first | Kept. A false alarm costs one handshake |

Devices already did this, so both now use one `Liveness`. Two rules had to follow. A leader has hung up only when its *last* connection ends, or each replacement would
start an election. And a ping that is given up counts as a sample, so that a large frame on a thin link gets more time at each try.

## A leader that cannot hear

The leader took its majority from openraft, whose heartbeats come every 100 ms and may wait for a disk, so it remembered one for 800 ms. Beacons are now answered at once, and the leader counts
the members whose link is not silent and who did not decline. Without a majority it goes on asking, but its beacons no longer count.

Followers could campaign as soon as a beacon says so, which would save 70 ms. But two followers that were stalled together would wake to such beacons and depose a healthy leader. Not built.

## Patience

| Rule | A cut every two seconds |
|---|---|
| Twice the longest recent gap, with a half-life of 5 s | 606 ms |
| `RoundTrip` over the gaps, with its own cap on a sample | 538 ms |
| The same, but a gap that outlasted the patience counts as 70 ms | 140 ms |

I expected the estimator's cap to be enough. It is relative to the estimate, so each cut raised the next cap. Now only near misses teach their length.
Fed every beacon, the estimator would forget in a tenth of a second, so it gets every long gap and one usual gap in 32.

**The price:** a leader that keeps stalling for over about 200 ms is now replaced each time, where the old rule learned to wait for up to 1.4 s. An overloaded group (`bench refill --leaves 100000`)
had no election in three runs. But the crowd's outage below, which needs one election, had 7, 2 and 1, against 2 in one run before. I did not find the cause.

Some heals still took 190 ms. My reading is that a candidate with a shorter log deposed the leader just as the cut ended, and that the others then sat out their patience. A refused vote now ends that wait, which gave 150 ms at worst.

## A restart of all

Three waits added up: a device's redial of up to a second, a peer that came just before recovery ended and was sent away for 200 ms, and 70 ms in which a new replica waited for a sitting leader.
Devices with work now redial as often as peers, and a starting grantor keeps its callers for 200 ms. The last wait is gone, since a pre-vote already protects a sitting leader.

## Idle connections

| Option | Verdict |
|---|---|
| Keep some room for devices with work | Every connection turns idle later, so the room fills. Not built |
| Close idle connections at their heartbeat, when nearly full | A crowd arrives faster than heartbeats. Not built |
| Admit everyone, and close the connection that has been idle longest | Kept |

The evicted link stays away for a minute unless it has work, or each return would evict another. It is tested with 17,384 connections on a paused clock, but not with real sockets.

## On real processes

`scenarios/faults/`, seven at a time on an otherwise idle 32-core virtual machine, while a new replica still waited 70 ms. The longest stall of a read, in ms. No read was refused with a majority in reach.

| Scenario | Before, seed 1 | Seeds 1 to 3 |
|---|---|---|
| Killed | 43 | 16, 43, 13 |
| Paused | 76 | 82, 87, 71 |
| Isolated | 75 | 44, 25, 12 |
| Cannot hear | 887 | 90, 108, 88 |
| Cannot send | 85 | 81, 78, 82 |
| The majority returns | 75 | 59, 67, 68 |
| All restart, timed from the start of their processes | 314 | 246, 242, 248 |

The last one failed its gate of 0.1% late reads, with 74 to 115 of about 31,000. Without that wait the same seeds pass, on a busy machine: 199, 192 and 178 ms, and no read late.

With real packet loss (`real-cuts.toml` with `grantor-cuts.faults.toml`, two seeds on a busy machine), the longest stalls were 155 and 190 ms, and none of 290,000 reads was late.

`bench refill --crowd 30000 --fault outage --rate 2000` gave a refill p99 of 36, 44 and 42 ms in the five seconds from the election on. The election itself came a second after the start.
`crowd-returns.toml` at 30,000 devices overran one machine: its generator was 2.4 s late. At 3,000 it passes its checks with a refill p99 of 121 ms and no read refused,
but 0.4% of reads were late, and the longest stall was 340 ms.
