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

## Wrong guesses

| Guess | What showed |
|---|---|
| The peer should serve the newest request first | Not built. On a full link the queue is in the network, where the peer cannot reorder it, and on full processors each request that it reads costs a packet |
| A pace from the peer is enough | It comes through the queue. At four times the peak that held a second's work by then |
| A peer that has spoken of a crowd may be pinged later | Hosts that stall speak of one too. With 30% stolen, 1.5 and 2.1% of reads were late, against 0.6 and 1.0 before. With rule 5 it is 0.6 and 1.2. These are the model's means of six seeds, for 12 and 60 jobs |
| One lag for each peer will do | All the leaves of a process then sent at once. 30 leaves had 37% in time, and over 85% with a lag for each |
| In a crowd the lag should fall slowly | 86% for 98, and more late reads beside stalls |
| The pace may follow the peer's rate all the way down | Readers that are all late for another cause would slow each other without end. So the peer counts at least 640 reads a second |
