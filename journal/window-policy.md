# Window policy: how many units a peer keeps

**Partly replaced.** A peer still keeps spare units only while its reader stays. The pacing and the sizes of grants changed with [advances](advances.md), and again with [resting units](resting-units.md).

## The problem

A leaf has 64 units for all its peers. At 800 reads a second that is 80 ms of reading. Units cached on one
peer save its reads a refill, but are missing at the next peer, can be spent after a revocation, and are
lost to the leaf while that peer is silent.

## The three sides

| Side | Where |
|---|---|
| No cache: ask for each read as it comes | `Policy::NoCache`, which a peer could be started with until 6dc12bf |
| Adaptive, first version: twice the reads so far, kept until 50 ms of quiet | afceb61 |
| **Adaptive, by rhythm** | 399aebb |
| **The same, and the holder announces each run of reads** | `Capability::announce`; `announce_ms` in a scenario |

## On a made-up clock

`cargo run --release -p countdown-budget --example sweep` plays the traffic of `scenarios/speed/peak.toml`
against the real budget and ledger: 128 leaves at 300 to 800 reads/s, on 64 peers. Nothing costs CPU. Runs
are announced a round trip plus 8 ms ahead. *Leak* is the mean number of units out for a leaf, which is what
a revocation cannot stop if no peer hears of it. *Starved* counts the leaves whose reads still wait 500 ms,
or are refused, from a second after 30% of the peers froze.

Each cell is for bursts of 1 / 4 / 16. An agent moves to another file every 10 reads, on average:

| Refill | Side | Reads that wait, % | p99, ms | Refills a read | Batches a read | Leak | Starved |
|---|---|---|---|---|---|---|---|
| 2 ms | No cache | 100 / 100 / 100 | 2.3 / 2.2 / 2.2 | 0.95 / 0.29 / 0.11 | 1.12 / 0.35 / 0.13 | 1 / 2 / 4 | 0 / 0 / 0 |
| 2 ms | First version | 31 / 32 / 52 | 2.2 / 2.2 / 3.7 | 0.39 / 0.17 / 0.11 | 0.57 / 0.24 / 0.15 | 45 / 42 / 33 | 0 / 0 / 0 |
| 2 ms | By rhythm | 15 / 24 / 57 | 2.0 / 2.0 / 3.5 | 0.12 / 0.10 / 0.10 | 0.13 / 0.11 / 0.11 | 23 / 31 / 33 | 0 / 0 / 0 |
| 2 ms | Announced | 1 / 2 / 17 | 1.2 / 2.0 / 2.0 | 0.10 / 0.10 / 0.10 | 0.12 / 0.11 / 0.12 | 25 / 25 / 24 | 0 / 0 / 0 |
| 40 ms | No cache | 100 / 100 / 100 | 45 / 47 / 84 | 0.37 / 0.23 / 0.12 | 0.15 / 0.13 / 0.10 | 22 / 22 / 22 | 1 / 1 / 4 |
| 40 ms | First version | 76 / 77 / 85 | 54 / 61 / 84 | 0.31 / 0.22 / 0.15 | 0.14 / 0.13 / 0.11 | 42 / 41 / 40 | 1 / 5 / 10 |
| 40 ms | By rhythm | 80 / 77 / 85 | 48 / 61 / 84 | 0.29 / 0.21 / 0.13 | 0.14 / 0.13 / 0.10 | 37 / 41 / 36 | 5 / 10 / 11 |
| 40 ms | Announced | 44 / 46 / 57 | 45 / 46 / 76 | 0.16 / 0.14 / 0.12 | 0.10 / 0.10 / 0.10 | 31 / 30 / 32 | 1 / 1 / 5 |

And every 400 reads:

| Refill | Side | Reads that wait, % | p99, ms | Refills a read | Batches a read | Leak | Starved |
|---|---|---|---|---|---|---|---|
| 2 ms | No cache | 100 / 100 / 100 | 2.3 / 2.2 / 2.2 | 0.95 / 0.25 / 0.06 | 1.15 / 0.31 / 0.08 | 1 / 2 / 4 | 0 / 0 / 0 |
| 2 ms | First version | 4 / 5 / 22 | 2.0 / 2.0 / 2.2 | 0.09 / 0.06 / 0.04 | 0.12 / 0.07 / 0.06 | 48 / 48 / 39 | 0 / 0 / 0 |
| 2 ms | By rhythm | 4 / 10 / 30 | 1.6 / 2.0 / 2.0 | 0.07 / 0.05 / 0.04 | 0.06 / 0.05 / 0.05 | 24 / 26 / 32 | 0 / 0 / 0 |
| 2 ms | Announced | 1 / 2 / 24 | 0.0 / 2.0 / 2.0 | 0.07 / 0.06 / 0.06 | 0.08 / 0.06 / 0.06 | 48 / 45 / 36 | 0 / 0 / 0 |
| 40 ms | No cache | 100 / 100 / 100 | 45 / 51 / 96 | 0.33 / 0.18 / 0.06 | 0.12 / 0.11 / 0.07 | 22 / 22 / 22 | 6 / 7 / 12 |
| 40 ms | First version | 16 / 23 / 49 | 64 / 70 / 88 | 0.11 / 0.09 / 0.06 | 0.08 / 0.07 / 0.06 | 47 / 48 / 46 | 39 / 40 / 40 |
| 40 ms | By rhythm | 19 / 24 / 46 | 45 / 66 / 88 | 0.13 / 0.10 / 0.06 | 0.09 / 0.08 / 0.06 | 46 / 48 / 46 | 36 / 39 / 39 |
| 40 ms | Announced | 21 / 27 / 44 | 44 / 48 / 84 | 0.09 / 0.07 / 0.06 | 0.07 / 0.06 / 0.06 | 46 / 46 / 43 | 38 / 37 / 31 |

## On real processes

`scenarios/speed/peak.toml` at a99e59b, with `burst` and `announce_ms = 10` set in a copy and one line of the peer
changed for no cache: 58,000 reads/s on 200 peers, a 32-core virtual machine, no LTO. One run of 3 measured seconds
each, but the adaptive run in bursts of 4 is the median of three runs of 7. Reads up to 64 KiB, bursts of 1 / 4 / 16:

| Side | p50, ms | p99, ms | Reads a refill | Batches a read |
|---|---|---|---|---|
| No cache | 5.4 / 9.7 / 4.5 | 10.0 / 17.9 / 9.0 | 1.5 / 4.1 / 8.9 | 0.62 / 0.26 / 0.15 |
| By rhythm | 1.0 / 1.5 / 3.3 | 5.9 / 9.0 / 8.4 | 8.5 / 9.3 / 9.9 | 0.13 / 0.12 / 0.12 |
| Announced | 0.9 / 1.3 / 1.5 | 4.2 / 6.4 / 6.8 | 10.1 / 10.4 / 10.4 | 0.12 / 0.12 / 0.12 |

The host took up to two cores away during the runs in bursts of 4, so that column is too high: undisturbed, the
adaptive p99 was 5.8 ms. The first version sent 0.20 batches a read in one run at 71,000 reads/s, and this one 0.12.

`scenarios/speed/far.toml`, 40 ms from the grantors, announced 60 ms ahead. One run each; every agent held 800 reads/s:

| Side | Runs of 400: p50 | p99 | Runs of 10: p50 | p99 |
|---|---|---|---|---|
| No cache | 49 / 50 / 52 | 60 / 78 / 123 | 49 / 49 / 50 | 53 / 102 / 119 |
| By rhythm | 1 / 34 / 40 | 78 / 121 / 197 | 48 / 50 / 52 | 61 / 90 / 119 |
| Announced | 1 / 14 / 12 | 49 / 72 / 92 | 47 / 46 / 46 | 60 / 90 / 109 |

Leak and starvation were compared only on the made-up clock.

## The choice

Adaptive by rhythm, with announcements for holders that know their next reads.

- No policy that guesses can keep a refill out of the p99: a tenth of these reads open a run on another peer.
  Caching is there to spare the grantors, and so to keep refills quick. Only an announcement removes the wait.
- No cache has the least leak and starves fewest. But it sends up to 18 times the batches, and holds a reader that
  waits for each reply to one read a round trip: 25 a second at 40 ms.
- The price is paid 40 ms away. There, no cache has the better p99 in three cases of six, and a fast leaf whose peer
  freezes starves: that peer holds up to 48 units, and the rest carry under 300 reads/s. 800 reads/s at 40 ms needs
  32 units in flight under any policy, so this can be softened but not removed.

## What the first version did wrong

It kept about 45 units out for every leaf. Lines that a reader had left sat on their spare units for 50 ms, so
the next peer got none, asked again for every burst, and announcements had no room to work in. Three changes:

- A run ends after four of its own usual pauses, and its stock follows its rate: two round trips of reads, half a
  burst, and 10 to 24 more.
- Announced reads are counted down, so exactly that many units are fetched and none has to go back.
- Units that nobody waits for go back with the next batch, or after 10 ms. A read that a batch in flight will
  probably cover sends no second one.

Tried in the sweep at 2 ms, one at a time, on runs of 10 (batches a read for bursts of 1 / 4 / 16):

| Variant | Batches | Kept? |
|---|---|---|
| The starting point | 0.187 / 0.132 / 0.126 | |
| Do not remember that a line's last run was more than one read | 0.243 / 0.138 / 0.126 | No |
| Trust the batch in flight | 0.117 / 0.118 / 0.125 | Yes, though p99.9 in bursts of 4 rises from 2.2 to 3.3 ms |
| Report at once from 16 settled units | 0.205 / 0.153 / 0.145 | No |
| Settle after 5 ms, not 10 | 0.193 / 0.139 / 0.135 | No |
| Settle after 20 ms | 0.183 / 0.127 / 0.121 | No: little gain for units that stay out twice as long |
| Keep two bursts in stock, not one | 0.180 / 0.141 / 0.148 | No; half a burst was chosen |

A wrong guess: that far peers would match no cache if a run had to last two round trips, not one, before it earned
a stock. The p99 in bursts of 4 went from 61 to 62 ms.

## When the grantors are the limit

Runs of 10 cannot cost much under 0.1 batches a read unless batches wait for each other. The first pacer spaced
them by half the delay above the least round trip, only while one was in flight, and its least round trip crept up
to the queue within seconds. Now, when four round trips in a row are over 3 ms above the least, the gap is twice the
excess, up to 16 ms. One stall, such as an election, changes nothing. In the sweep's `busy` rows each peer would like to
send about 120 batches a second:

| The grantors take, from each peer | p99 before | After |
|---|---|---|
| 150 a second | 3.2 ms | 3.2 ms |
| 100 | 64.5 | 26.1 |
| 70 | 69.6 | 30.2 |

This was not confirmed on real machines. A known flaw: if the leader moves far away while a peer keeps its
connection, the peer takes the distance for a queue and spaces its batches by up to 16 ms, until it reconnects or its
least round trip has crept up. [That pacer has since been replaced](pacing.md).

## A peer that is cut off

A read waits 1.5 s for a unit, which rides out an election between distant grantors. That time now counts from when
the grantors last answered the peer at all. After it, each read is refused in 50 ms plus two round trips. Refusing at
once was not built: the first reads after a cut has healed would be refused although an answer is on its way.

## What is left of the tail

In the adaptive runs at peak, the reads' p99 was within 1.5 ms of the refills' p99, and a refill took about 3 ms at the
median. So the target of 5 ms is missed, narrowly, by the time of a commit. A CPU profile showed nothing of the budget:
cipher, hash, copies and waking threads.

Two other changes went in together (384a030), and were not timed apart. A connection now sends the short replies of a
burst before its long ones. And a client believes its first pong over a slow handshake, which probably set its patience too
high. The longest wait with a frozen peer went from 115 ms (one run, at a fifth more load) to 76 and 84.

The way out was not a policy: [units now follow their reader](units-follow-the-reader.md).
