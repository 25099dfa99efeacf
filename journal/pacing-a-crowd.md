# Pacing a crowd: an overload must not make its own traffic

This replaces [the first rule of admission](admission.md), which [lost on full processors](starts-load-and-sites-timed.md#overload).
Figures are from `scripts/bench overload`, in thousands of reads a second that were served within 200 ms, unless they say otherwise.

## The problem

200 light jobs read from 12 mirrors that share one core, and pay 25 µs for each TCP segment. The peak is 7.1. At twice that, 0.3 to 1.2 were in time.

**It was a collapse, and not a queue.** The mirrors served 7,400 reads a second at the peak, and 2,000 to 3,400 in all once they were overloaded. A profile of their core put 63% in the cost of segments, which is about 8 for each read.
The readers' counters showed where those came from. These are for 200 ms each, from a trial in which only the last row's cause was left.

| | Dials | Peers called silent | Writes with no request | Replies |
|---|---|---|---|---|
| At the peak, calm | 4 | 0 | 1 | 1,345 |
| At the peak, as it tips over | 285 | 404 | 340 | 928 |
| Two seconds later | 12 | 31 | 146 | 332 |

| Cause | Why it grows with the overload |
|---|---|
| `Late` left in a packet of its own | Each of 600 lanes said it ten times a second. By arithmetic that is nearly half of the core |
| One read open in each lane | A burst of four took four exchanges |
| Pings | A lane pings after 20 ms of quiet, so once for each exchange |
| Handshakes | A peer is silent after 70 ms. Its reader dials others, and each dial is silent after 50 ms, so every job dialled all 12 mirrors |

The limit is the mirrors' rate with long queues, which was 11 to 13. With one exchange for each burst it should be reachable with short ones.

## The rules

1. **`Late` shares a request's packet.** The peer answers with a *pace*: the time between reads at an even share of what it has lately served. Devices share alike, and a device's leaves divide its share. The pace is 0 if a whole second has shown that most readers are not late.
2. **A leaf keeps to that pace, in batches of four.** The gap is the pace times (lag / 50 ms)², and at most twice the pace. So what some leave unused goes to the others, and a crowd can be slower than one read for each round trip, which no window can.
3. **A read that is late anyway takes no fresh read's place.** In a crowd, once a backlog has grown for half a second, its reads of over 100 ms wait until none has been passed over for a second. They then go only while the lag is near 12 ms.
4. **The lag is that of the last answer.** After a stall the last answer is prompt, and in a queue it is not. The window still falls with the lag until the peer's word comes, as that must pass the same queue.
5. **While all of a reader's peers are late, none is pinged or called silent for 100 to 250 ms.** One prompt answer from any peer ends that, so a reader leaves a stalled peer as soon as before.

The smoothed estimate of the lag and `CROWD_SPAN` went. No duration is new.

## Results

The first rule (9f2012e1) and "Split the peer's session, and take its loads out of the cycle" took turns on 32 idle cores, three times each. Four cases ran at once, on eight cores each. The commits differ by other work too.

| Case, and its peak | Rule | At the peak | Twice | Four times | Half again |
|---|---|---|---|---|---|
| `processors-crowd`, 7.1 | First | 7.1; 7.1; 3.4 | 0.9; 1.3; 0.5 | 0.8; 0.9; 1.0 | 1.9; 1.4; 1.5 |
| | **Now** | 7.1; 7.1; 7.1 | 6.4; 6.0; 7.6 | 9.0; 10.1; 9.2 | 3.2; 3.2; 3.3 |
| `links-crowd`, 7.1 | First | 7.1; 7.1; 7.1 | 4.5; 4.5; 4.5 | 5.1; 5.1; 5.1 | 2.4; 2.4; 2.4 |
| | **Now** | 7.1; 7.1; 7.1 | 7.5; 7.7; 7.5 | 8.2; 8.2; 8.2 | 3.2; 3.2; 3.2 |
| `processors`, 26 | First | 21.4; 24.0; 22.3 | 25.2; 27.5; 23.9 | 7.8; 18.3; 19.8 | 10.4; 10.1; 11.6 |
| | **Now** | 23.4; 23.2; 24.1 | 30.4; 30.0; 27.9 | 29.4; 30.1; 30.0 | 10.7; 11.9; 12.5 |
| `grantors-full`, 7 | First | 6.0; 4.6; 6.2 | 5.2; 5.5; 5.1 | 5.1; 5.3; 5.6 | 3.0; 3.0; 3.0 |
| | **Now** | 5.9; 5.3; 5.3 | 6.6; 6.7; 6.9 | 6.7; 6.3; 6.3 | 3.2; 3.3; 3.2 |

The target is 90% of the peak at twice and four times the load. **One figure misses it: 6.0, which is 85%.** In two runs of three, that crowd still lost most of a second as it tipped over, with 2 in time. We did not count its dials.
The crowds are calm in the first second after the load falls. In one run of `processors` the readers' own process was full, and the generator was 152 ms late. It then took two seconds, and its calm jobs had a p99 of 328 ms.
With full grantors, only 76 to 84% is in time at the peak itself, and the first rule had 66 to 89%. That was not traced.

### A leader and a peer that fall together

`leader-and-peer.toml` had late reads in some runs, whose slowest reads lost 40 ms at other peers. An election and the new leader's two commits can outlast a peer's patience. The peer then said that it was cut off, and its readers moved to peers that were no better off.
**A peer that has reached a grantor again now has three times the patience.** In nine runs each, beside the cases above:

| | Late reads | The slowest 1% at other peers, ms |
|---|---|---|
| Before | 38, 68, 9 and six times 0 | 37, 41, 39 and six times under 4 |
| Now | Nine times 0 | Under 1 |

The change was not timed by itself.

## What each part gains

The commit "Try pacing a crowd, behind variables" has the switches. These ran on 32 idle cores, four cases at once on eight cores each, three times. The trial lacked rule 5, and instead put off pings to any peer that had spoken of a crowd.

| 200 jobs on full processors | At the peak | Twice | Four times | Half again, of 3.4 |
|---|---|---|---|---|
| The first rule, in an earlier series | 3.2; 2.3; 7.1 | 1.0; 0.3; 1.2 | 0.9; 1.4; 1.1 | 1.3; 2.1; 2.0 |
| The trial | 3.6; 5.3; 4.7 | 9.3; 10.0; 9.1 | 11.6; 11.5; 11.2 | 3.2; 3.2; 3.2 |
| With no pacing (rule 2) | 2.3; 7.1; 3.4 | 7.0; 6.0; 8.6 | 8.6; 9.3; 8.1 | 3.1; 3.0; 3.0 |
| With pings as before | 7.1; 3.9; 3.6 | 4.5; 9.3; 9.3 | 9.6; 10.9; 10.8 | 2.9; 3.2; 3.2 |
| No crowd until most have said `Late` | 7.1; 7.1; 7.1 | 4.4; 5.7; 5.0 | 11.5; 11.7; 12.0 | 3.1; 3.0; 3.0 |
| A window of at least 4, not 1 | 5.9; 7.1; 7.1 | 9.0; 7.4; 7.8 | 11.8; 13.8; 13.2 | 3.2; 3.2; 3.2 |
| Reads go to the home whose pace is due first | 7.1; 7.1; 5.0 | 6.7; 7.9; 11.1 | 12.9; 13.8; 13.2 | 3.2; 3.2; 3.2 |

Each run lost one to three seconds to the storm of handshakes, in whichever phase first tipped over. That is what rule 5 is for.
On full links the trial had 7.6 and 8.0 at twice and four times the peak, against the first rule's 4.5 and 5.1. Pacing added only 0.1 there, but the typical wait was 57 ms with it and 110 without.

In the model, `crates/scheduler/tests/crowds.rs`, figures are per cent of the peak at twice and four times the load.

| | 100 jobs | 250 jobs | 100 jobs, with costly packets |
|---|---|---|---|
| Pacing alone, with a window that does not fall | 58; 83 | 21; 58 | 87; 151 |
| The window falls too, and old reads are not held | 53; 65 | 40; 38 | 89; 122 |
| Old reads go only at a low lag | 91; 95 | 75; 76 | 115; 145 |
| **They also wait while others are passed over** | 97; 99 | 86; 92 | 126; 152 |

## A stall is no queue

[At full size](where-the-time-goes.md) the slowest reads spent 71 to 93% of their time in the client's own queue. The first model could not show that, as its stalls left the path quick between them.
A path that passes answers on only now and then does, as a tunnel's thread on a starved host would. Each answer is then late, so the window falls, and a job of 800 reads a second never catches up.

**A silence of over 100 ms, with over 16 requests out, now counts as path for a second.** The window grows by one and a half times what is served in it, and it is taken out of the lag. A queue brings answers steadily, so it earns nothing.

| The model's waits in ms: p50, p99. "Never" is a read that still waited at the end, 2 s or more later | The first rule | Pacing | With stalls as path |
|---|---|---|---|
| One job of 12 gets answers every 150 ms | 233, never | 234, never | 79, 150 |
| The same, every 300 ms | Never | Never | 165, 381 |
| All 12, every 150 ms | Never | Never | 85, 190 |
| All 12, every 300 ms | Never | Never | 170, 440 |

The least possible p99 is the stall itself. Counting silences with over 8 requests out cost a crowd of 100 jobs 15 points at a sudden fourfold load, and 16 costs 3. Only widening the window did nothing when all jobs stalled, as they were then paced.
**No fleet has shown that this was its cause.**

## Cold mirrors: missed

They are offered 16.7 on average, which is 0.7 of what warm ones serve when overloaded. Two things changed. A lane whose peer has no units left aims for a queue of 50 ms, not 100. It also loses the 64 further requests that let hits pass misses, which were only waiting for units.

| The trial, on idle cores | In time | The typical read's wait for units, ms |
|---|---|---|
| Neither | 8.6; 6.5; 9.0 | 95; 96; 88 |
| No further requests without units | 8.4; 10.1; 9.9 | 79; 71; 74 |
| **And half the queue** | 9.0; 10.7; 11.3 | 37; 37; 30 |
| Instead the thread for refills runs at real-time priority | 5.6; 6.2; 5.7 | 28; 35; 28 |

**The final build showed no gain:** 9.4, 8.7 and 10.1, against the first rule's 10.0, 9.6 and 8.3. From the fourth second 45 to 85% was in time, where the target is 95%.

**What stands in the way is the mirrors' one core, which is full.** In one profile, segments took 38%, and the thread for refills 18%. From the fourth second all that was offered was served, but 60% of reads waited for a check, which took 23 ms at the median.
A leaf gets its 48 units about once in that time, so it can make some 2,000 reads a second if its folders are spread evenly, and these jobs ask for 1,100 to 2,000. Quicker checks were more checks, and left less of the core.

**A pinned stream still has only its home's part of the allowance.** That was not built. It would move the allowance twice for each file, and at full size units were 1.5 to 4% of the slowest reads' time.
In `streams-beside-stalls.toml`, 0.003% of streams' reads and 0.06% of scattered ones were late in the surge, against 0.04 and 0.03 before. That is one run each, on shared cores.

## Fairness

In `scenarios/speed/greedy-beside-faults.toml`, two holders flood three peers while one loses the grantors and another crashes. None of the steady jobs' 9,152 reads was late, and their p99 was 20 ms. That is one run, on shared cores.

## Size: missed

The scheduler was to end smaller than in 0.7, where it had 3,333 lines. It had 4,018 before this work, which added about 100. The rule for starved readers and the promotion of passed-over reads stay.

## Wrong guesses

| Guess | What showed |
|---|---|
| The peer should serve the newest request first | Not built. On a full link the queue is in the network, where the peer cannot reorder it, and on full processors each request that it reads costs a packet |
| A pace from the peer is enough | It comes through the queue. At four times the peak that held a second's work by then |
| A peer that has spoken of a crowd may be pinged later | Hosts that stall speak of one too. With 30% stolen, 1.5 and 2.1% of reads were late, against 0.6 and 1.0 before. With rule 5 it is 0.6 and 1.2. These are the model's means of six seeds, for 12 and 60 jobs |
| One lag for each peer will do | All the leaves of a process then sent at once. 30 leaves had 37% in time, and over 85% with a lag for each |
| In a crowd the lag should fall slowly | 86% for 98, and more late reads beside stalls |
| The pace may follow the peer's rate all the way down | Readers that are all late for another cause would slow each other without end. So the peer counts at least 640 reads a second |
