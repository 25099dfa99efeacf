# One packet each way: the cold start at the grantors

## The problem

[At full size](where-the-time-goes.md) the cold start took 15 s, against a limit of under one. Routes took 1.5 s, and then 94% of reads waited for units. Nothing had recorded what the grantors did, so the causes below come from that run's other figures, a count on one machine, and the model.

| A new job behind on-demand mirrors costs the grantors | Counted, with 200 jobs on 40 mirrors | Least |
|---|---|---|
| Connections | About 1 | 1 |
| Routes, of 8 KB and 0.8 ms of a core each | 1 by the holder, and 2.7 by its mirrors | 1 |
| First refills of mirrors at their sources | About one for each pair | The same |

2,000 jobs so need about 6 core-seconds for routes, from two followers, beside 5,000 light readers and all their handshakes. That fits the first 1.5 s. On the machines the grantors then used 3 more cores and sent 7 MB/s more each for ten seconds, which suggests that questions were repeated too.

**Why the backlog lasted.** Five sixths of all waits for units were for checks. A leaf reads 48 units for each cycle of checks, so at 550 reads a second it gains on a backlog only while a cycle takes under 87 ms.

## The model

[The fleet on a paused clock](a-fleet-on-a-paused-clock.md) had 70,000 packets a second and few starved machines, and started cold without trouble. With 50,000 packets, two starved grantors and half of the peers starved, it has the machines' calm figures: 28,000 checks a second and 5% of reads waiting, against 28,000 and 5.6%.
It has no routes, handshakes or laptops. Cards of 35,000 stand for what those take. With 1,000 peers it shows the machines' symptom, a backlog that lasts for seconds.

## The floor

A busy peer needs one check and one answer in each gap. All else can share those two packets. It did not:

- Checks went to the three grantors in turn. Once the gap passed 13 ms, each connection rested for longer than TCP delays an acknowledgment, so a check cost three packets. **Slowness added work.**
- A batch cost the leader three or four more, or a merger as many.
- The gap between checks followed how late a voter's reply was against the quickest *round*. In a cold start the first round already meets the queue, so the queue was invisible until it had gone.

## The designs

Per cent of reads that were late, in each of the first three seconds, and in the second after the leader is killed in the surge. One run each, unless two are given. Runs of one design differ by about a third.

| Design | 400 peers, 35,000 packets | 400 peers, 50,000 | 1,000 peers, 50,000 |
|---|---|---|---|
| Mergers, as before | 18; 4.2; 0 | 1.0; 0.2; 0. Killed: 0.9 | 88; 84; 63. Killed: 64 |
| Neither mergers nor anything else | | 5.6; 3.7; 0. Killed: 3.4 | 87; 97; 89. Killed: 78 |
| Batches spread over the grantors, and no more | | 1.6; 0.4; 0. Killed: 0.2 | 25; 61; 55. Killed: 79 |
| Learners: 6, and 12 | | 0.05; 0; 0. Killed: 0.01 | 0.2; 0.2; 0. Killed: 0.06 |
| Pulses for every peer, always | 8.4; 0.4; 0 | | 11; 4.0; 0.4 |
| Mergers, and the queue judged by pings | 14, 19; 2.4, 4.0; 0. Killed: 31, 26 | 1.3; 0.1; 0. Killed: 0.8 | 88; 79; 45. Killed: 67 |
| **The same, and pulses for busy peers in a crowd** | 7.5, 8.0; 0.3, 0.5; 0. Killed: 1.0, 1.4 | 1.9; 0; 0. Killed: 0.2 | 79; 61; 8.3. Killed: 50 |

A peer that *pulses* keeps to the first grantor in its own order. Its batches leave with its checks, and its notices wait for their answers. In the third second of the first column each grantor then passes 18,000 packets a second, where the leader had 25,000, for 19,000 checks in all. The floor for those checks is 13,000, and the grantors' own packets are the rest.
The last row was measured before a crowd had to be 64 runs. The test of that column passes with that rule.

**Learners are the best, and were not kept.** At the target's 400 peers they gain 2% of the first second's reads and a little at a failover, for six more trusted machines with the whole ledger. At 1,000 busy peers on such cards they are the only design that holds, so they are the next step beyond the target. The commit "Try learners in front of the voters" has them, moved onto later code and not built there.

**Mergers stay,** for peers that make no checks. They carry a storm of eight times the leader's packets in `crowd.rs`, and spreading can carry three at most.

**Pulses for every peer** start better at 1,000 peers. But every refill at a follower has a second round trip, which an idle group should not pay, and storms would never reach the mergers.

## What failed

| Trial | Result |
|---|---|
| Checks stay with a grantor until it owes an answer | No gain. A check takes about a gap, so one is nearly always owed. Passing over after 40 or 50 ms did best, so a peer now stays until its grantor is silent |
| A wider gap for batches, and one in flight | First second 18 to 8% at 400 peers, and little at 1,000. Not kept, as pulses do as much |
| Half as many rounds, and entries 3 ms apart | Worse in the first two seconds |
| Keeping a reserve while reads wait; holding notices for at most 10 ms | Within the noise |
| A peer pulses at its first answer that is 20 ms late | 80 to 65% at 1,000 peers. But any election would set it off |
| Any gap of the leader's starts pulses | The simulation's farm pulsed when its grantors only moved further away, and had 0.24% late. So a crowd is now 64 runs |
| The gap between checks opens at 9 ms | 39 to 27% in the second second at 1,000 peers. One stall would cost seconds |
| Three sources for each shot in a mirror's routes, not eight | A third fewer peers to name, but one rack could hold them all |
| Wide routes in a queue of their own | Never measured, and reverted |

A wrong guess: after all grantors stall, the model stood still for a second more. That was the model, which adds both cards' waits to a packet between grantors.

## Routes

An answer searched the index twice, looked up every copy of a hot shot before it chose eight, and was cloned to be encoded. It now searches once, and looks up only the first few in order. A mirror is told of the same eight sources for all its readers, so that it needs fewer lines.
**That showed no gain.** On a busy machine, two followers with one thread each gave 3,200 to 3,700 answers a second, and a build from just before 3,100 to 3,900. The builds' options differed too. The profile is flat: comparing paths and allocating lead it. So the first 1.5 s are not mended, and fewer questions are the cure.

## Idle peers

A grantor took 16,384 connections, and each peer wants one to every grantor. An evicted peer came back after a minute, or at once to all three if it had none left, which evicted three more.
A grantor now takes 65,536, or five sixths of its files. An idle peer does not go back while it has another connection. In a test with room for half of 90 peers at each grantor, they settle after 452 dials, of which 270 are the first. An idle peer pings each grantor every 25 s, where it pinged followers every 5. By arithmetic, 30,000 of them cost a follower 3,600 packets a second, and not 18,000. Such a peer may now hear of a new leader 25 s late.

30,000 real connections were not tried, as a process here may open 20,000 files.

## A set-up that failed at full size

The next run on the machines died twice in its set-up, while 30,000 devices joined. Neither failure was reproduced, and the grantors' figures were not recorded.

| The lab was told | What is known |
|---|---|
| "The grantors are overloaded", for a delegation over a new connection, about 20 s in | A command gives up after 6 s. With the loopback held to about 43,000 packets a second, one that dials beside 10,000 returning devices waited up to 2.0 s in release 0.7 and 2.8 s now. Beside 15,000 joins it waited 4.2 s in 0.7, and the new build did not finish within the 65 s that both were given. With no cap, the new build was the quicker. So a full card is the likely cause, and a regression is neither shown nor ruled out |
| "The request is too old to be told from a repeat" | By reading, this was the last command of the set-up. Its link had been idle while the ledger forgot older results, so its floor was stale. A link starts such a command over only if it was sent once, and a slow dial sends it twice |

The same set-up passed on one machine, with one core for each grantor and a quarter of the servers. The lab now repeats both kinds of command, the first under its own id. With all grantors stopped for 9 s in the set-up it used to die, and now passes. The product is unchanged.

## What stands in the way

- Routes are still four questions for each job. The holder could hand its signed answer to its mirrors.
- In a sudden crowd, peers that are not yet busy all send to the leader until mergers are seated. That is the gap between the last row and pulses for every peer.
- With two grantors left, 1,000 busy peers need more packets than there are.
- A backlog drains no faster than the servers' links allow, which on those machines was at most twice the offered rate.
- A command that dials waits in a full card's queue behind any crowd. Its rank helps only once it is at the door.
- An idle mount asks about its capability every second. It should be told.
