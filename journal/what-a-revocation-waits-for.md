# What a revocation waits for in a crowd

This follows [joins in their own lane](joins-in-their-own-lane.md).

## The problem

In `crowded-group.toml` on 499 machines a revocation took 51 ms at the median and 160 at p99, against a target of 50. A round trip took 7 and 28.
It needs three: to a follower, to the leader, and to a majority. So 30 ms of the median were something else. Logged refills took 48 ms, where two round trips would do.

Earlier benchmarks had no delay between grantors, and hid this. `scenarios/speed/revoked-in-a-crowd.toml` has round trips of 9 ms on one machine, and showed 44 and 115.

## Three suspects

| Suspect | Change |
|---|---|
| Each kind of command could have a round trip's worth of work uncommitted. That is enough to keep the consensus thread full, so all else queues there | **Half** as much, or a **third** |
| Any command went to the log at once, and could take the two spare slots. A stream of them took all 18, and a revocation waited for a commit to free one | **Slots:** only a command that ends access may. Others are spaced as refills are |
| A follower passes a receipt on only when it has applied the entry | **Early:** it answers at once, and the connection's next call waits instead |

The commit "Try five changes for a crowd" has each behind a switch. Times are p50; p99 in ms, and each row is one run of a release build, in this order. The machine's other cores were busy, and shared its disk.

| Cores | Changes | Revocations | Logged refills | New jobs' first reads | 600,000 are made in, s |
|---|---|---|---|---|---|
| 6 | None | 56; 201 | 42; 80 | 70; 119 | 13.1 |
| 6 | Slots | 48; 104 | 36; 65 | 57; 98 | 10.9 |
| 6 | Third | 33; 201 | 23; 40 | 43; 72 | 16.6 |
| 6 | Early | 52; 139 | 40; 62 | 65; 100 | 11.8 |
| 6 | Slots, early, third | 38; 311 | 29; 385 | 48; 209 | 18.8 |
| 6 | None | 60; 369 | 48; 117 | 72; 143 | 12.4 |
| 6 | Slots, early, third | 34; 303 | 24; 270 | 43; 107 | 19.6 |
| 12 | None | 40; 60 | 28; 42 | 48; 76 | 10.7 |
| 12 | Slots, early | 40; 60 | 28; 40 | 47; 78 | 11.3 |
| 12 | Slots, early, **half** | 30; 44 | 21; 27 | 39; 65 | 12.4 |
| 12 | Slots, early, third | 28; 44 | 19; 26 | 37; 72 | 15.5 |
| 12 | None | 41; 68 | 30; 46 | 51; 80 | 11.6 |
| 12 | Slots, early | 55; 123 | 42; 62 | 65; 104 | 17.3 |
| 12 | Slots, early, **half** | 36; 100 | 24; 36 | 45; 78 | 17.2 |
| 12 | Slots, early, third | 31; 135 | 22; 32 | 41; refused | Unfinished |

The machine's load rose during the last three. On six cores the p99 is the 2,000 joins, which fill them: in the one run that we looked into, every revocation over 60 ms ended within 1.3 s of their start.

## The choice

- **Half.** The work ahead is the cause. Half brings the median within 4 ms of three round trips, and makes bulk delegation about a seventh slower. A third gains 2 ms more, and costs nearly half.
- **Slots** showed no sure gain here. On a paused clock, with a round trip of 40 ms and a small command each millisecond, the longest revocation fell from 142 ms to at most 125, where three round trips are 120. It stays.
- **Early** showed no sure gain, and adds a rule for what a call must see. It was removed. Slots and half were not timed without it.

## What is left

Three round trips remain. Where a grantor's takes 28 ms at p99, as at the whole rate, 50 ms is probably out of reach. With counting switched off on 214 machines, the round trip fell to 3; 16 and a revocation to 13; 62, from 27; 98. So the rest is the queue of checks and refills at the grantors' network.
Sending revocations straight to the leader would save one trip, but a dial costs two, and keeping those connections costs the leader packets. It was not built.

None of this has run on separate machines.
