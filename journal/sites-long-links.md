# Loss and queues on a long link

The runs are those of [sites](sites.md): fd4c3a65 and the new commit, alternately, three times each.

## Loss

At 40 ms and 0.1% loss, CUBIC keeps about 56 KB in flight, which is 1.4 MB/s for each connection. The link carries 37.5 MB/s. These are the MB/s on the wire, from 4 to 8 s after the start.

| Hosts | Tool | Before | After | Target |
|---|---|---|---|---|
| CUBIC by default (`loss`) | `get` | 3.5, 10.8, 1.4 | 37.6, 38.0, 36.9 | 30 |
| | `run` | 5.7, 7.6, 5.2 | 38.1, 38.0, 37.8 | 30 |
| BBR refused (`loss_without_bbr`) | `get` | 4.9, 4.6, 9.3 | 19.5, **14.2**, 16.7 | 16 |
| | `run` | 5.3, 4.9, 6.2 | **1.6, 7.9, 7.7** | 16 |

A socket whose round trip is 2 ms or more replaces CUBIC or Reno with BBR. Any other default was somebody's choice, and stays. A LAN is left as it was.
The scenarios run as root, and refuse BBR by a locked route. No run was made as an ordinary user, for whom the module must be loaded and allowed.

Without BBR, a reader doubles its connections, up to 16, while each is slow and new handshakes meet no queue.

| Design, on a busy machine | MB/s of `get` |
|---|---|
| One more connection at a time | 6.7. The bytes in flight were sized by the pace of one connection, so the others had nothing to carry |
| The same, with the bytes in flight scaled | 10.5, and 19 after ten seconds |
| Doubling, with the queue judged by the handshake's time | 34 in one run, 1.3 in another. Probably a busy reader's handshakes looked like a queue |
| **Doubling, with the queue judged by the kernel's round trip** | The table above |

One later run of `get`, on a machine with a load of 200, had only 1.8 MB/s. That was not traced.

`run` misses its target. A trace showed 16 connections of which one was busy, for seconds. A mount reads ahead only as far as its reader has earned, and in order, so one slow block holds up the rest.
It reached 23 MB/s after nine seconds. Smaller blocks would help, but each costs a unit.

## A mirror's copy beside its farm

Four jobs make 600 reads a second each at 40 ms, so each check may take 80 ms at most. A copy fills a router's queue of 100 ms, on 200 Mbit/s. Before, 61, 52 and 50% of the reads were late, and the copy had 86% of the link.
BBR alone does not help: 50%. Its three connections keep a queue between them.

The copy now spaces its requests, and times a question that needs a majority. Only copies do so, as nobody waits for them.

| Design | Late | Copy's part of the link | Why not |
|---|---|---|---|
| Cut the rate by 15% after two late answers | 9% in one run | 67% | The requests that were already out kept the queue up |
| The same, with no cut while the queue drains | 0% in one run | 44% | Jitter alone starved it: 11% of the link in its unit test |
| Cut by 20% only if its own blocks are late too, and pause until the queue has drained | 0.64, 0.82, 0% | 66, 65, 65% | Over the target of 0.1% |

The commit "Try other ways for a copy to give way" then ran eleven variants side by side, six times each. That machine was busier, at about 18 cores.

| Change from the third design | % late | Part of the link |
|---|---|---|
| None | 0.5, 0, 2.0, 4.7, 1.8, 1.8 | 65% |
| Tolerate 5 ms, not 10 | 2.1, 0.2, 2.3, 4.4, 0.1, 0 | 61% |
| One connection | 0, 6.1, 0.3, 1.6, 6.2, 0.5 | 65% |
| Grow by 1%, not 2% | 0.7, 4.8, 0.2, 10.7, 0, 0.5 | 63% |
| Cut at the first late answer | 0, 0, 1.4, 0, 3.3, 0 | 60% |
| The same, by 12% | 1.6, 5.6, 13.7, 8.2, 0, 1.3 | 67% |
| **Cut at the first, by 10%, and grow by 1%** | 2.2, 0, 0, 0, 0, 0 | 66% |

The other four were no better. The last is what runs. It is the best of eleven in noisy runs, and has had no trial of its own, so the target of 0.1% is not shown to hold.
Its small cuts were slow to find out that a lasting delay is another's, and left the copy 55% of the link in the unit test. The copy now tolerates all of such a delay at once, where it had doubled its tolerance.

What stands in the way is the block. One MiB is 42 ms of this link, which is all the slack that those jobs have, and the sender decides how fast it leaves. A pacing rate on the sender's socket would end the bursts.

A model of the third design fell to 12% of the link where both answers and blocks vary by 50 ms at random. Such a path, as on a mobile network, would copy at about the first rate of 4 MB/s.

## Second designs

These are from [the second series](sites.md#the-second-series), on a machine that was not quiet.

### The sender says what holds it back

The reader had guessed at loss from its pace and its handshakes, and two slow handshakes ended its growth for good. The sender's kernel knows. A peer that must use CUBIC or Reno now sends `HeldByLoss` behind a long reply if it has resent packets, its round trip is within a quarter of the least, and it has 16 to 511 packets in flight. Each such word adds four connections, up to 32.

That alone still stalled at 1.4 MB/s, with a dozen connections idle. Up to 18 MB of requests had gone to the first connection before any loss, and could not move. So a far connection now gets 2 MiB and two round trips' worth, or one block after that word. The rest wait unsent.

| MB/s without BBR, from 4 to 8 s | `get` | `cat` | `run` | `gateway` |
|---|---|---|---|---|
| Before | 4.0, 6.7, 2.3 | 4.8, 6.2, 8.0 | 8.0, 6.6, 8.6 | 8.9, 6.0, 11.0 |
| The word alone | 0.7, 33, 28 | 25, 19, 17 | 28, 17, 25 | 32, 1.2, 34 |
| **With the limit** | 30, 33, 31 | 24, 30, 22 | 22, 27, 25 | 34, 34, 33 |

With BBR every tool had 32 to 37 MB/s, and 36 to 37 before. All processes were an ordinary user's, but for `run`: only root could open `/dev/fuse` there. Python and `put` were not timed.

### The source spreads each block

A copy's requests now name its rate, and the source gives a tenth more than that to its socket as `SO_MAX_PACING_RATE`. Any other request on that connection lifts the limit. The copy takes the time of the spreading off each block's delay.

| Design | % late | Copy's % of the link |
|---|---|---|
| Before | 1.1, 0, 4.0, 0, 0 | 36, 44, 46, 37, 39 |
| The new commit with no spreading | 6.6 | 44 |
| **Spread** | 0, 0.03, 0 | 26, 33, 44 |
| Spread, with the block's whole time counted | 0, 4.3 | 31, 58 |
| Spread, growing by 3% | 0.05, 0.6, 0 | 35, 36, 25 |

Seven of the 21 runs did not end within 75 s, and have no figures: one before, two with no spreading, three spread, and one with the whole time counted.
So the target of 0.1% held in only three runs, and the copy may be slower for it. Its target of 60% was missed by every design, as pauses of the machine look like a queue. This needs a quiet machine.

On a quiet one [it held](sites.md#the-third-series): no read was late, and the copy had 61 to 63% of the link.

## One slow connection

Without BBR, one run of `cat` in three had 6 MB/s. `ss` showed the cause in one of twelve further runs: for seven seconds, one or two of 8 to 12 connections had anything to send, with 20 to 27 packets in flight.

That connection had had 600 packets in flight before its first loss, and had been given requests to match. They cannot move, and a reader that goes in order stops behind them.

| Design, six runs of four tools | Slowest MB/s | Under 16 | Median |
|---|---|---|---|
| **As it is** | 24 | 0 of 24 | 32 |
| After the sender's word, read 96 MiB ahead (`ahead`) | 12 | 1 | 34 |
| Before the word, give a connection half as much (`short`) | 14.5 | 1 | 31 |

Both are in the commit "Try designs for starts, a lost site and a lossy link", and neither ends the case. Asking another connection for the same blocks would, at a unit for each.
