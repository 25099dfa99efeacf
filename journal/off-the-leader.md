# Keeping devices off the leader

**Partly replaced.** [One rule for the link](one-rule-for-the-link.md) has the present probes and dials.

## The problem

On 884 machines a cold start missed 97% of reads, and [most of the leader's packets were not refills](ladder.md). Nobody knew what the agents kept asking for.

`cooperative.toml` was cut to 400 agents at a tenth of the rate, 24 servers, and 3,000 laptops of which about 400 serve and 1,000 read. `scripts/many-hosts.py --packets 75000`
played it, with a trial patch that counted frames at each grantor, and nftables counters for packets. A weight of 5 stands for the target's devices.
For weights above that the patch applied the weight only from a second before the load, and bounded each card's queue at 218 ms. All figures are single runs on a shared 32-core virtual machine.

## What reached the leader, at `a8b4632`

| From | When | What |
|---|---|---|
| Each reader | Its start | A third of them dialled the leader: about 19 packets for one question, and then a ping every 5 s |
| Each idle peer | Always | A ping every 5 s, at three packets each |
| The lab's gauge | Always | 1,100 packets a second, from 16 pingers |
| Laptops | Under load | Nearly all were refills, or the streams of mergers that sit on laptops. So they were not as idle as they seemed |
| Each agent whose reads were in trouble | Overload | **The capability's status**, up to every 375 ms. It needs the leader, so it was late at any grantor |
| The same | Overload | Each late answer made it dial the other two, and move to the leader. It closed those after the next answer, and dialled again |
| Each peer | Overload | It took the leader for silent, moved to a follower and back, reported every line twice, and lost its seat at a merger. It also dialled, with a new socket every 160 ms |

The last three keep themselves going. At a weight of 15, the laptops were still sending the leader 1,000 dials a second after 6 s, and 97% of the agents' reads were missed.

## The changes

| Change | By itself |
|---|---|
| A device remembers who leads, and dials followers. The leader is its last resort | Agents' packets at the leader in the first 2 s, at weight 15: 684 a second, then none |
| A follower says whether it waits only for the leader. If so, a late answer causes no dial and no repeat | With syncs of 1 s, 90 commands take 90 connections and 90 frames |
| Pings thin out as a wait goes on | At most 11 in that wait of over a second, where there was one every 50 ms |
| An idle peer pings the leader every 25 s, dials seldom and last, and does not leave it for silence | A fifth of the pings |
| No separate acknowledgments in a handshake | Not measured alone. A connection to a grantor took about 19 packets in the set-up before, and about 15 in a cold start after |
| **All of the above** (`827caa0`) | Agents' reads missed at weight 15: 97%, then 75%. The peers' moves and dials were left |
| A peer stays 150 ms longer with a silent leader, unless a follower gets an answer from it. Followers are drawn evenly, where one got two thirds | Missed after the warm-up: **none**, with a p99 of 98 ms. No move in 12 s. Other work on the allocator lay between the two runs, and the earlier one's generator ran 24 ms late |
| A dial makes no P-384 key, which rustls offered and no listener picked | A sixth of the dialler's time outside the kernel, in a profile of `bench refill --crowd 3000` |

The price: a command goes through a follower, and so takes one more round trip than a third of them did. A device that reaches only the leader waits 2 to 4 s for its first answer.
A command at a follower that is cut off stalls 162 ms, for 109.

## Elections, and a crowd that keeps itself out

`rush.rs` has 30,000 devices dial within 0 to 3 s, on a paused clock, where all three grantors have cards. It has no limit on handshakes and drops nothing.

| Over its 16 cases | Elections | Longest time until all have an answer, at 30,000 packets a second |
|---|---|---|
| With the changes above | 13 | Over 60 s: every dial ran out of time in the queue, and was made again |
| A pre-vote is void if its voter falls silent meanwhile. A device whose dial had a socket and ran out of time waits in one queue only | 2 | 16 s |
| A pre-vote is also void if the leader is heard again | 0 | 17 s |

Both rules for pre-votes rest on one fact: a queue that delays the leader's beacons delays the pre-vote too.

## On real sockets it is not settled

`bench refill --crowd 30000 --fault outage --rate 2000 --seconds 18`, with 4 cores for each grantor and 16 for the crowd. Its devices do not know the leader.
Builds kept the machine's load average at 50 to 90. The restart itself takes one term.

| | `a8b4632` | Without the rules for pre-votes | With them |
|---|---|---|---|
| Runs | 1 | 11 | 10 |
| Refill p99 from the election on, ms. Target: 200 | 57 | 21 to 451; 2 runs over | 19 to 463; 4 runs over |
| Terms used | 9 | 1 to 7; mean 2.7 | 1 to 8; mean 5.2 |
| From the restart until all have a leader, s | 1.9 | 1.1 to 2.4 | 1.1 to 2.5 |
| The crowd joins; it is back, s | 6.8; 5.2 | 3.2 to 4.5; 4.1 to 5.8 | 3.9 to 5.1; 4.4 to 5.7 |

Thirteen of these, at 13 or 14 s, alternated between two builds that differed only in those rules: a mean of 2.9 terms without, and 4.8 with. **So here the rules seem to do harm, and I found no reason.**
They are kept because a grantor's own machine lacks packets and not processor time, and that is where they end elections. Only the paused clock shows that gain, so measure both on separate machines.

In two runs with logs most elections came within one second, during the joins, and one grantor learned of each 100 to 300 ms late. A run with no outage had none, and its leader's consensus thread was at most 70% busy.
Three further runs came from a half-failed build, and are left out: 171, 285 and 406 ms, with 8, 7 and 5 terms.

`faults/crowd-returns.toml --size full` on the same machine was void, as its generator ran 1.6 s late. Refill p99 was 68 ms, and 40% of the laptops' reads were missed.

## Not built

| Option | Why |
|---|---|
| The leader refuses devices before the handshake | That still costs it about 6 packets, and remembering it costs none |
| All devices at one follower, so that the other two stay calm | Each would dial a second after 150 ms anyway, and a paused grantor needs that |
| More patience while a grantor sees a crowd | It sees one only after three trips through the queue, and has campaigned by then |
| Status from a follower's own copy | It could call a revoked capability live. The questions that wait share one round to the leader, so their cost there is bounded already |
| Light peers send through followers | It adds a round trip to a laptop's reads, and mergers take them when needed |

## What failed

- With the leader left out, a command waited up to 820 ms after a power cut, since two dials leave longer gaps between the kernel's repeats than three. A device's first dial now opens a second socket after 500 ms.
- It waited 461 ms after a cut from both followers healed. So a device whose follower has fallen silent may dial the leader.
- Leaving the leader in the middle of a command sent it twice. A device now leaves between commands.
- I first had peers trust a follower's word that the leader is well. That word lags when a queue builds, so they ask it a question that needs the leader instead.

## A notice that a follower loses

A follower relays notices with no acknowledgment, and a peer sees a gap only at the next one. An idle peer gets none, so it could miss its own removal for good.
A peer at a follower now reports again at each heartbeat that follows 5 s without a notice. The test loses that frame, and fails without the change.

## The lab's million capabilities

Each had a scope of its own, and so took a command. The leader's one thread was the limit. Teams of 40 with one scope take 13 s on one machine, for 46.
That is a lighter ledger, with a fortieth of the scopes. `alike = 1` gives the old one. A ledger made offline and restored would keep the scopes, and was not built.

## Still open

- **5,000 holders that start together** have a p99 of 1.3 to 1.8 s in their first two seconds on this machine, against 1.6 to 1.8 before. Each is pinned to four peers in turn, so all 25,000 handshakes are needed.
- A serving peer's own questions go to the leader, such as a mirror's look at its appointments about once a minute. Each idle peer also sends a new leader one batch.
- At 30,000 packets a second, a crowd of 30,000 takes 10 to 17 s to get through, and some devices reach the leader as their last resort.
