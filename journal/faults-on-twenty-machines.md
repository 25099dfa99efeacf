# Faults on twenty machines

## Mirrors that a read never saw

`hopping.toml` had 0.53% of its reads late. Their replies showed one pattern: 200 to 350 ms at a peer that was cut off, and then 5 at a mirror that had been serving all along.

| Guess | Change | Late, seed 1 |
|---|---|---|
| The mirror had just restarted, and its redial sat in a back-off | Any read with no good peer redials, not only one with no peer at all | 0.51% |
| A read considers three peers that answer, and one more at each review. Three cut-off peers hid the fourth, from every read anew | A peer that failed while others serve does not count. A read also leaves a peer that says it is cut off after 20 ms, not 50 | 0.004% |

The first guess was wrong here, but a test shows it to be a real wait, so it stayed. The second change also took the p99 of `peers-cut-off` from 88 to 50 ms, and of `peers-mute` from 63 to 47.

## Commands after a power cut

A command waited up to 399 ms for the kernel to repeat a dial's first packet. [Further sockets for every device](stalls-that-were-left.md) had made crowds worse. But crowds join and ask
questions, and commands are few. Only a link whose command waits now dials as keenly as a peer. The stall is at most 139 ms, and the tests no longer allow commands more than refills.

## The runs

`machines/twenty.toml` at ac57582: 200 peers on ten machines, 35 agents on seven, and 19,000 reads a second for 110 s. Grantors and peers had two cores a machine. Traffic passed through tunnels
that took about half of a leader's busy time, and left it a fifth idle with no fault. Partitions dropped packets, and power cuts dropped unsynced writes. A probe sent datagrams every 10 or 50 ms, and its gaps
are the list of faults.

**Peers.** 30% were away for 57 s in all: cut off, deaf, unheard or frozen, then three times while a grantor lost power, and last without power themselves.

| Seed | Late | Refused | Read p99, ms | Refill p99 | Longest stall |
|---|---|---|---|---|---|
| 1 | 0.080% | None | 84 | 56 | 519 |
| 2 | 0.009% | None | 60 | 28 | 340 |
| 3 | 0.017% | None | 65 | 34 | 378 |

No window was stuck on silent peers, in 6 M reads.

**Grantors.** Each was cut off, cut one way, frozen and without power in turn. Then all were parted for 4 s, and then all lost power for 3. The longest stall, in ms:

| Seed | Power cut to one | Frozen | Cut | The majority returns | Power returns to all | Late or refused, whole run |
|---|---|---|---|---|---|---|
| 1 | 200 | 190 | 396 | 1,338 | 1,838 | 2.1% |
| 2 | 248 | 195 | 412 | 1,133 | 1,830 | 2.1% |
| 3 | 179 | 271 | 779 | 1,989 | 1,634 | 2.8% |

Every check of safety passed, and **the waits miss their targets**. On seed 1, service resumed 170 ms after the majority returned. But each agent then had about 600 reads waiting, a second's worth, at some 30 peers.
They passed through one window, at first at only 500 a second, and new reads queued behind them. The leader was probably short of processor time; that was not measured. After the power cut, the grantors also
replayed their logs for 0.6 s, as snapshots are 32 MiB apart.

Refusing sooner in an outage would shrink the backlog. It would also turn reads that are late during a slow start into reads that fail, so it was not built. Neither were more frequent snapshots.

## A false alarm about safety

Three earlier runs cut the peers off from the grantors alone. Their waits were as good (0.015, 0.006 and 0.018% late), but two failed `refuse_without_majority`: peers "with no majority" served up to 3,343 reads to a leaf.

In the one that was traced, 7 to 9 of a machine's 20 peers went on getting refills during the cut, until the leader lost power. A crowded leader appoints mergers, and a peer that reaches one still has a majority. The checker does not know that.

| Trial | Most served to a leaf by peers that were cut off |
|---|---|
| `peers-cut-off` on one machine, with mergers always | 824, 923 |
| The same with none | 6, 8 |
| Twenty machines, with the peers cut off from the other peers too | 3, 2, 4 |

One run of `peers-cut-off` on a slow machine failed the same way by itself. I first added the other peers to the scenarios' cuts, which changed nothing: the lab cannot cut a link between two `serve` processes.
So on one machine it now forbids mergers when a scenario cuts peers off, and says so in the report. The check is unchanged. On many machines, the cut must include the other peers.

## An outage with many mirrors

With no second excused, `deep-tree.toml` had 25% of its reads late, before and after the changes above. All 200 peers lose the grantors for 5 s, and the readers then need 6 s more to catch up. The lab's generator fell a second behind, so the runs are void.

A profile showed wake-ups and little else. Each answered probe woke all of a client's waiting reads, and so did each read that an avoided peer served. A read now wakes only for its own peers.
In a shortened run that took the late reads from 64 to 55%, so it was not the main cause.

The record then showed that almost no read is refused in the outage. The limit of 64 waiting reads applies only once a read has tried every peer, and with 4 to 12 mirrors it is still trying
when the outage ends. **This is not fixed.** Counting a peer that is already known to be unable as no new hope [was tried, and was not enough](waiting-reads.md#an-outage-with-many-mirrors-tried-and-not-kept). `fan-out.toml` also misses after its outage, and was not traced.

## Not done

A peer's link to the leader still has [three detectors of silence](stalls-that-were-left.md#one-detector-for-each-link).
