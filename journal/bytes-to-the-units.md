# Bringing the bytes to the units, on separate machines

Each bottleneck in the order that it appeared, while [on-demand mirrors](on-demand-mirrors.md) went from 50 machines to 213. **The targets for the surge, for lost peers and for the whole rate were missed.**
[The manual](../docs/scale.md) has the figures that stand. Every figure here is from one run. Waits are in ms, for reads of up to 64 KiB, and *late* is over 200 ms. No check of safety failed in any run.

The machines have two cores each, and reach each other through a tunnel that costs more processor time than the product does. Reads average 30 KB.

## Step by step on 50 machines

`cooperative.toml` at scale 0.055, after a minute and with the surge.

| Step | p50 | p99 | Late | Reads that wait for units | Refills for each 100 reads | Busiest server |
|---|---|---|---|---|---|---|
| Before | 7.3 | 119 | 0.67% | 42% | 16.7 | 1.88 times the mean |
| [The score](choosing-a-peer.md) alone | 8.5 | 123 | 0.50% | 45% | 16.4 | 1.59 |
| And mirrors that read ahead | 6.4 | 193 | 1.07% | 9.8% | 9.9 | 1.54 |
| And [resting units](resting-units.md), and timed paths | 4.1 | 221 | 1.2% | 2.3% | 7.5 | 1.50 |
| And long reads that spill | 3.65 | 44 | 0.37% | 11.6% | 9.3 | 1.50 |
| Plain, with the scenario's copies | 5.5 | 209 | 1.2% | | | |
| Plain, with every file everywhere | 3.8 | 25 | 0 | | | |

The miss of 213 machines, a p99 of 1.9 s, did not show at this size. A second run of the third row had a p99 of 385.
The first plain control with every file everywhere was worse than the product, with 4% late. It kept a reader to one server, and so met the slow paths too. It now takes the best of four servers.

## 1. One slow path holds up a whole leaf

Mirrors cut the waits for units to a quarter, and made the p99 worse. [Choosing a peer](choosing-a-peer.md#wrong-guess-load-tells-which-peer-is-slow) has the trace.

## 2. A cold start on 213 machines collapsed for 25 s

It had taken 3 s on 50. Each row is the share of reads that were late from 5 to 15 s.

| Guess | Trial | Late |
|---|---|---|
| | `1725c04` | 87% |
| The farm's processors go on reviewing waiting reads | That was true, and `4693e69` mended it | 73% |
| Reading ahead floods the network | The same, with none | 50% |
| The group cannot take a cold start at all | The same, with no on-demand mirrors | 0.73% |
| **Fetches fail** | Questions about routes are brief, shared by folder, and asked of a follower (`5fa65ef`) | 0.77% |

Only counting the fetches' results showed it: about four in five failed. A serving peer's link leads to the leader, and there its questions about routes waited over 3 s. Each failed fetch sent its reader to the full copies,
so every leaf hopped with no credit, which slowed the leader further. The three parts of `5fa65ef` were not timed apart. Later runs had 0.21 and 0.47%.

## 3. A premiere waited for routes

5,000 holders start together. From the third second, 30% of their reads were late at `1725c04`, and 10.5% at `5fa65ef`. The grantors rested after each search for routes, although queries have a thread of their own.
Without that rest, and with a cheaper search (`c920250`), 0.27% were late and the p99 was 68. A third of the reads in the first two seconds are still late, and bystanders' p99 goes from 35 to 197.

## 4. The surge, not mended

| `cooperative.toml` at a quarter, after a minute | p50 | p99 | Late | Calm part: p50; p99 | Plain everywhere: p50; p99; late |
|---|---|---|---|---|---|
| `1725c04` | 6.8 | 147 | 0.68% | 5.3; 44 | 4.7; 61; 0.29% |
| `c920250` | 6.7 | 606 | 2.0% | 5.0; 70 | 4.5; 80; 0.52% |
| A build after the ledger's split, with two machines replaced | 6.7 | 1,212 | 2.8% | 4.9; 60 | 4.6; 59; 0.18% |
| `c920250` with no on-demand mirrors | 18.9 | 201 | 1.1% | 12.8; 68 | |

Plain with the scenario's own copies had 10.5 and 13.1% late. The first row was measured with a trace switched on, and after its cold start had collapsed.

In the second run, two of the 100 farm machines had 71% of the late reads. Their processors were 90% busy, and their load generators ran 20 and 82 ms late. We replaced both, and the next run was worse. So starved machines are not the whole cause,
and plain does well on the same ones. **In the surge, the tail is worse with on-demand mirrors than without.**

The cause is not traced. There are two suspects:

- The rules of `4693e69` make a reader slow to leave, and the run before them was the best. Single leaves stalled for 11 to 21 s.
- A leaf that stays has no credit, so each of its refills goes through the log. That took 13 to 16 ms at the median and 117 to 152 at p99, while 48 units last 41 ms at 1,170 reads a second. In the surge 16 to 19% of reads waited for units.

The next trial should play `1725c04`'s rules for moving with `5fa65ef`'s routes, several times on one set of machines.

## 5. Lost peers, not mended

| `lost-peers.toml`: late | Calm | One slow | One paused | One killed | 30% paused | 30% killed |
|---|---|---|---|---|---|---|
| `1725c04` | | 0.38% | 0.04% | 0.14% | 4.0% | 6.2% |
| `c920250` | 0.29% | 0.30% | 0.62% | 0.27% | 5.3% | 2.9% |
| After the split | 0.69% | 0.95% | 1.07% | 0.73% | 7.6% | 6.9% |

With 30% lost, a fifth to a quarter of the reads wait for units. [The forecast](resting-units.md#how-much-rests) gave 6.9% late for 48 resting units on a slow network, and 0.26% for 40. We did not play 40 on machines.

## 6. The whole rate in small reads, not mended

`small-reads.toml` asks for 1.1 million reads a second from a cold start. Over 99% were late in every run, and most came after the reader had given up.

| | Served a second | Logged refills a second | Their median |
|---|---|---|---|
| No on-demand mirrors | 179,000 | 42,000 | 1,409 |
| With them, in two runs | 423,000; 611,000 | 59,000; 52,000 | 1,409; 2,294 |

Two grantors that we sampled used one core of eight for the product, and as much again for the tunnel. The server that we sampled was 97% busy, and its product code had under a fifth of that. The rest was mostly the kernel and the tunnel.
The farm's load generators ran 86 to 193 ms late, so the runs are void. Whether the log or the peers' own processors held the refills up is not known. The full size was therefore not tried.

## Not measured

A start with warm mirrors, `failures.toml`, reading ahead by itself once the cold start worked, and the last release in turns with this code on one set of machines.
