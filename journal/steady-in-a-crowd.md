# Steady in a crowd

**Partly replaced** by [joins in their own lane](joins-in-their-own-lane.md).

**The elections are gone, but a crowd still fails commands and delays refills.** The runs below show by how much.

## The problem

On separate machines, devices that joined while capabilities were made caused elections, and commands failed as "no majority". A first burst of 200 revocations
once stopped every refill for half a second. `machines/crowded-group.toml` plays both: 30,000 devices join in one instant while a million capabilities are made.
On 50 machines it had 2 elections, 2,997 failed commands, a refill p99 of 7.7 s, and 79% of reads late for half a minute.

## What we found

| Cause | How we knew | What changed |
|---|---|---|
| Beacons were sent and heard on the thread that applies entries and forwarded commands. Their sockets were polled by the threads that serve devices | By reading. The new log of stalls then showed that thread up to 100 ms late on real machines, where a follower waits 70 | Beacons have a thread, a poller and a connection of their own |
| Commands were limited by their bytes, but 2 MiB of small delegations are seconds of work. Every refill's entry waited behind that | Logged refills took 1.3 s at the median, and advances 3 ms | The leader times commands, and keeps one commit's worth uncommitted |
| A follower passed every command on, until its link had no room for pings or revocations | By reading | At most 256 are with the leader. Those that end access do not count |
| One client's 2,048 delegations then stood ahead of every join and every new job | The third row below | Connections take turns |
| A dial that is not answered in 150 ms is made again elsewhere, and after 3 s anew. That is the crowd: about 100 packets for each device, where 15 do | The model below | Devices wait in one queue, and the listener greets 128 at a time |
| On one core, Raft shared a thread with handshakes, and gave way to all of them after each entry | Known | The threads exist on one core too |
| A paused query earned nine times its pause as rest | Known | A rest is at most 40 ms |

With one core for each grantor, `bench refill --crowd 10000 --fault outage --capabilities 200000` had a leader again after 3.7 s, against 30.2 at `727ece5`. That is one run each, on a very busy machine.
The crowd's first joining took 7.1 s, against 3.1.

## On 50 machines

Three grantors of 8 cores, and 47 machines of 2. Each row is one run, and the lab called each void because its generator ran late. The first was on other machines,
and readers changed too between it and the rest. So only the large differences count.

| | Elections | Failed commands | Logged refills: p50; p99, ms | Reads late in the crowd | Capabilities are made in, s |
|---|---|---|---|---|---|
| Before | 2 | 2,997 | 1,278; 11,796 | 79% | 24 |
| Beacons, timed commands and the narrow door, with a trial of patient devices | 0 | 0, but some joins never ended | 32; 1,147 | 11% | 31 |
| The same, with devices as they were | 0 | 19,683 | 270; 2,163 | 26% | 49 |

Most late reads of the second row were probably those of new jobs, which never got their capability. The leader's consensus thread was full while capabilities were made.
In both, the listener had room for only a quarter of its limit on open files, and sent the rest of the crowd away.

## On 190 machines

One run, also void, with turns for connections, joins that wait, and room for 16,384 callers. The farm had not finished its cold start when the crowd came: 72% of its reads were already late.

| Elections | Failed joins; delegations | All have joined after | Logged refills: p50; p99 | Reads late in the crowd | The two bursts of revocations, median |
|---|---|---|---|---|---|
| 0 | 10,006; 4,067, the first of each as overloaded | 23 s | 72 ms; 2.3 s | 28% | 0.8 s and 0.3 s, both while capabilities were still being made |

For three seconds of the crowd, the consensus thread of two grantors was 100 to 313 ms late. Each of those stalls would have cost a term before. In the longest, it ran for 180 ms, waited 556 times and was preempted 233 times.
So it contends for some lock, or wakes many tasks. The suspects are the ledger's lock, which a stranger's connection reads at every turn, and the watch on the applied position. **Trace that next.**

On one busy machine with a limit of 50,000 packets, 30,000 real joins had not ended after 20 s, and the listeners' backlogs overflowed. That machine lacked cores, so the run proves little.
With no limit on packets, 20,000 joined in 7.9 and 21.7 s, against 7.8 and 6.4 at `727ece5`. The slow run was not traced.

## The door

`scripts/many-hosts.py --packets 50000 --weight 20`, with 1,500 devices that stand for 30,000, and the listener's limits divided by 20 (`0ee46c1`). One run each, on a busy machine.

| Devices | Handshakes at once | Room to wait | All have joined after, s | Longest stall of a read, s | Failed joins, of 1,500 |
|---|---|---|---|---|---|
| As they were | 1,024 | 3,072 | 17; 17 | 9.1; 7.5 | 2,178; 2,200 |
| As they were | 120 | 3,072 | 17 | 9.9 | 2,241 |
| As they were | 120 | 16,000 | 19 | 10.4 | 2,639 |
| Patient | 1,024 | 3,072 | 5.3 | 4.1 | 0 |
| Patient | 1,024 | 16,000 | 4.5 | 2.1 | 0 |
| **Patient** | **120** | **16,000** | 4.3 | 1.2 | 0 |
| Patient | 60 | 16,000 | 5.0 | 1.0 | 0 |

A patient device makes one dial and waits for it. Neither half is enough alone. A refusal costs seven packets, so a grantor cannot shed a crowd by refusing it.
The second that is left is the first packets of 30,000 dials, which no grantor can hold back. So refills miss their 200 ms while a crowd arrives within one second.

The model's card used to hold 16,384 packets whatever their weight, which was over 3 s. A crowd then never ended. It now drops beyond a third of a second.

## The first burst of revocations

**It did not come back, so its cause is not proven.** With 500,000 capabilities and hopping readers on 50 machines, renderers had a p99 of 39 ms before the first burst, 41 during it and 36 during the second.
No grantor logged a stall then. The first burst was acknowledged in 239 ms at the median and the second in 51, which misses the target of 50. The first had to dial, from a machine whose own reads were 50 ms late. That was not traced further.

| Suspect | Finding |
|---|---|
| New memory, or pages copied after a clone | On one machine the burst took under 150 page faults in any fifth of a second |
| A snapshot or a digest at the same time | Each took 0.6 to 2 s in the background on those machines. One snapshot came with a stall of 85 ms and 2,041 page faults, and no digest with a stall of consensus over 60 ms |
| The burst ran on the thread that sent beacons | It explains a new term, and is mended |

## Wrong guesses

- **That a follower can judge its path to the leader by the beacons' link.** That link is idle in its direction, so a command waited 509 ms at a follower that could not send. It goes by the link that carries its calls.
- **That moving beacons off the link for calls was harmless.** They had kept that link from seeming silent. Behind a long queue it was now closed every 3 s with all its calls, and the crowd in `rush.rs` never got through.
  A link is no longer given up while the beacons' link to that grantor works.
- **That less work in each commit would help refills.** With a third as much, capabilities took 14 s to make in place of 5, commands failed, and refills were slower. Tests shared the machine, so it may deserve a second try.

## The price, and what is left

- A leader whose consensus thread alone is stuck is now replaced after 5 s, and not 70 ms. One that is paused, killed or cut off is replaced as before.
- Lost packets can still cause an election. The model had three terms in one run with a door twenty times too wide. More patience while a crowd is at the door was not built, as real machines did not need it.
- `faults/all-grantors-restart.toml` stalled for 0.9 to 1.1 s with old and new code alike, in runs side by side on an overloaded machine. Neither that, a leader that falls in a sweep, nor a new job's first read was traced.
- Devices that return, and do not join, still dial a second grantor after 150 ms.
