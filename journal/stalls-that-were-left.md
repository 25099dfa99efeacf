# Stalls that were left

An audit of whole runs found five waits that [the failover's own tests](every-second-of-a-failover.md) did not show. Times on a paused clock
are exact. The others are from one busy machine of 32 cores, and single runs unless several are given.

## Syncs of 50 ms

A disk writes one sync at a time. Under load the next begins as the last ends, and the reports of that commit's units arrive a
millisecond later. They wait for the rest of that sync and then for their own, so a window turns over once in two syncs.

| Option | Verdict |
|---|---|
| Rest after any commit of over 10 ms | It also stops the pipeline of distant grantors, whose disks are idle. Not kept |
| Go by the leader's disk alone | One stalled disk would slow commits that two others make at once. Not built |
| Go by the lesser of the two, and rest only if a round trip fits in the rest | Kept. Commands, and over 256 KiB of refills, do not wait |

`speed/bursts`, cut to 8 agents, 16 peers and 9 s:

| Sync | Rest | Late reads | Logged refill p50; p99, ms |
|---|---|---|---|
| 50 ms | None | 45% | 250; 3,867 |
| | An eighth | 0.17% | 88; 168 |
| | A fourteenth | 2.7%, in a run where the real disk stalled too | 92; 287 |
| 20 ms | None | None | 44; 52 |
| | An eighth | None | 32; 50 |

At 10 ms credit covers nearly every read, and resting raised the reads' p99 from 9 to 11 ms. So the rest is at least 2 ms, and begins at syncs of 16.
The target of 0.1% is still missed at 50 ms.

## Two leaders in a row, and a power cut to all

A link between grantors guessed its round trip as a third of its dial. A dial that waited for the other machine to return took up to 2 s,
and the guess stood for 250 ms. Turns to campaign, and the time that a campaign is given, are multiples of it.

My first tests passed, because a grantor with a good guess always came to the rescue. The stall needs that one to be unelectable, as when its
log is an entry behind, or needs the first pre-vote to come too early.

| Longest refill on a paused clock, ms | A third of the dial | The opening message | A ping after it |
|---|---|---|---|
| A leader falls just after the one before it is back | 559 | 1,801 | 181 |
| After a power cut to all, the network returns last | 621 | 123 | 123 |

Whichever exchange comes first can sit out a pause, so the link now times the next one. That costs a round trip for each new link.
`faults/two-leaders.toml` plays the first row, but passed before the change too (138 ms), as did five grantors that lose two leaders in half a second (169).
So this is a cause of the audit's 0.8 and 1.1 s, and perhaps not the only one.

**A command still waits up to about half a second** after such a return, for the kernel to repeat its dials' first packets. A further socket every 300 ms
brought that to 160 ms, and was taken out again. When 30,000 devices overflowed the grantors' backlogs, they took 11, 91 and 36 s to join,
against 5.9, 55 and 26. One pair without much overflow went the other way, 5.9 against 7.6.

## 5,000 holders start together

Dials were counted by their cause. Of about 6,500 beyond each device's first, 5,100 came from the stagger and 1,400 from an overdue question.

| Stagger | All connections of the run, thousands | Reads' p50 in the first second, ms |
|---|---|---|
| 50 ms | 41.4, 41.5, 41.4, 40.7 | 524; 1,376; 1,311; 442 |
| 150 ms | 39.1 | 524 |
| 150 ms, and patience that grows with the dial's time | 38.7, 38.0, 38.1, 38.0 | 786, 500, 369, 541 |
| 1 s, and the same | 33.9, 34.4, 33.7, 33.7 | 1,606; 639; 508; 639 |

The waits followed the machine's load and not the stagger. Even with next to no extra dials they are far over 200 ms, so the rest lies in the handshakes
that are needed. 150 ms is kept, as the most that a stall of 250 ms allows a new device whose first grantor is paused. Patience from the dial's time is the
mistake of the last section, and was dropped. A crowded grantor could instead say "you are queued" before the handshake. That was not built.

## An epoch within a term

Raft refuses an entry once no majority has answered for 2 s. The allocator has already counted that entry, so it must start again from the log,
and that is a new epoch. It is meant, and now tested. A longer limit would also let a deposed leader refuse its vote for longer.

## One detector for each link

Three judge a peer's link to the leader. They now share one floor, `MIN_SILENCE`, with the client's, but were not merged. These reasons are from reading:

| Detector | Asks | Why another cannot answer that |
|---|---|---|
| `Liveness` | Does this connection answer a ping? | It alone watches the idle connections, and tells a silent merger from a silent leader |
| `Progress` | Does work get done there? | A follower that is cut off answers pings. Timed as a ping, every command to slow or distant grantors would be overdue |
| `Pacer` | Might the run have missed a grant? | It must hold across moves and with no connection, and is part of the pure budget |

Links between grantors keep a lower floor, half of a follower's patience.
