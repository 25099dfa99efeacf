# The gap and mergers

**Partly replaced.** The rules that steered the gap became [one interval](one-interval.md).

With advances the leader took a packet for every batch. In the model (`scripts/many-hosts.py group-sixth.toml --packets 75000`), `097e837` missed 11% of reads at half of the
target and about 90% at all of it. This entry has the design that ended that collapse, and what it did not reach. **The model's p99 still misses its 7 ms.** [The forecast](forecast.md) later ended its other collapses, and [dispensers](dispensers.md) were built and taken out.
[The timings](timing-mergers.md) compare old and new, [the check](checking-mergers.md) has the faults, and [the ladder](ladder.md) the separate machines.

## Why it collapsed

Two batches in flight for each peer bound the leader's queue, but at 18 ms or more, and the log's own packets wait in it twice. Units then came back too slowly for a window of 64, so leaves
parked, lost their credit, and needed a second notice for each batch. Peers that measured the queue as their path took themselves for far away, and sent more batches.

## Who sees the queue

| Option | Outcome |
|---|---|
| A fixed budget of batches at the leader | Not built. The limit is a machine's, and ranges over 30,000 to 75,000 packets |
| Each peer backs off by its own delay | Not built. A peer whose own card is full of replies would slow its refills for nothing |
| The leader's round trip to its followers | Not built. It misses a queue in the threads that serve connections |
| **Peers report their delay, and the leader takes the lower quartile** | Kept. Only a queue that all share moves it, and liars must be three quarters of the busy peers |

## Steering the gap

Figures are from a third of the model with `--weight 18`, or all of it with `--weight 6`, with 2 ms added to each sync and no mergers. Hosts were busy, so only large differences count.

| Rule | Result |
|---|---|
| Eight times the delay over 1 ms, smoothed (`71bcdbf`) | It swung between 5 and 40 ms five times a second, and the queue between 0 and 30. The whole model had a read p99 of 852 ms and 824 misses |
| The same, when fewer than 8 runs are heard in 20 ms | The gap stayed at 0 for good, and 78% of reads were missed. A round now lasts until 8 are heard (`823d65d`) |
| An integral and a proportional part (`1401989`) | The gap stayed within 8 to 19 ms. The whole model had a p99 of 104 ms and no miss |
| That, with peers whose first answer came during the overload | They counted as far, nobody reported a delay, and 92% were missed. The path now comes from the link's own round trip (`e19f1f5`) |
| A widest gap of 50 ms | On 207 machines it kept a collapse going: a unit needed two gaps to return, which is 640 reads a second for a leaf. It is now 20 ms, and other notices wait half of it (`ff9ac6b`) |

Three of these five are one mistake, which the design had warned of: something that slowness switches off.

## Mergers

- **One round at a time, with no timer.** A merger reads its members' sockets only when the leader has answered. It keeps no queue, and slows by itself when the leader does.
- **Sealed, not only signed.** Terms name paths of shares that the merger has no part in. The nonce is the frame's place in the stream, so any tampering ends the seat, and needs no rule of its own.
- **The leader decides for all.** If each peer moved when it felt the queue, the rest would stay until the leader was just crowded again, and the log would always wait.
- **No complaints.** The leader sees which way a batch came, and that is all it needs.
- **The serving port.** A second port would need a firewall's change. The member's socket is moved to the refill thread, so it does not wait behind reads.

The first run of the whole model with them had no miss, a read p99 of 16.4 ms and a median advance of 5.3 ms. An advance takes two round trips of about 2 ms there, and half of a round.

### Settings that were tried

Each ran once, for 8 s, on a host whose cores were contended. **They settle nothing:** the same settings gave a p99 of 27 and of 35 ms, and the figures follow the round trip, which the settings hardly touch.
The plain server's p99 was 9.2 ms in the first run. The patch was not kept; each row changes one constant.

| Change | Round trip, ms | Read p50; p99 |
|---|---|---|
| None | 2.1, 2.4 | 5.8, 7.6; 27, 35 |
| Two rounds in flight at a merger | 3.3 | 13; 72 |
| Three, with two mergers in place of four | 2.1 | 5.3; 28 |
| A member has 2 batches in flight, not 4 | 3.6 | 16; 86 |
| Or 7 | 2.2 | 6.3; 27 |
| Routine reports are not held | 2.1 | 4.5; 19 |
| No spare units | 2.1 | 10; 32 |
| 8 or 16 spare units from a stay's first read | 2.5, 2.7 | 7.2, 8.7; 43, 104 |

On 207 machines the median advance took 7.3 ms with 4 batches in flight and with 2, so the special case went (`1618ee5`). Not holding routine reports is the one worth timing properly.

## Wrong guesses

- **That the least busy peer makes the best merger.** That is a laptop which is read now and then. Candidates now send at least half as many batches as the average (`44324e1`).
- **That any peer which has just sent a batch needs a seat.** After a change of leader, 2,000 idle laptops each greeted it, and 64 mergers were appointed for 20 servers (`b07b585`).
- **That a merger which is 65 ms late has failed.** In a surge they all were. Members left, every candidate was barred in turn, and all went to the leader at once. The wait now
  follows the answers' own times, and a failed peer is only the last choice (`ff9ac6b`).
- **That packets were the only limit.** With them out of the way, the leader's ledger is: see [the ladder](ladder.md).

## What the model leaves out

A merger's card passes only the packets between it and its members, and not its own reads or its link to the leader. The leader does a sixth of the ledger's work. There are no laptops, and agents reach peers with no delay.
On separate machines the leader's card failed at about 50,000 packets a second with 884 machines, and a round trip took 2 ms, so the model's 75,000 is generous.
