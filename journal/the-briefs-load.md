# Making the large scenarios the brief's

## The problem

`cooperative.toml` gave each job 8 shots of each set, with 15 to 40 copies of each, on servers that were all alike. The brief has jobs of 40 shots, and two or three copies of most.
With that load, release 0.3 had a p99 of 1.9 s on 213 machines, which the committed scenario hid. The share was also under 2 GB, so any cache would have held all of it.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| The size of the share | 45 GiB at a quarter, and 16 GiB on 50 machines. Files and hashes stay on a shelf between runs | Hashing all of it on every machine in every run |
| A slow server | It is stopped for a part of every 5 ms | Fewer cores: a server uses under half of one, so that would slow nothing |
| Figures "after a minute" | Phases, which leave every check in force | A warm-up of a minute, which would excuse that minute |
| A plain server with every file | It sends as many bytes from a file of its own | A share small enough for one disk, which every cache would hold too |
| When a run starts | With `--queued`, when all are ready. Set-up took 17 s at first and 5 to 12 s later | A fixed time, with 20 s more after the load. Faults from outside still need it |

## Runs on 50 machines

`cooperative.toml` at `--scale 0.055`: 22 servers and 22 farm machines of 2 cores, and 64,000 reads of about 30 KB a second. The round trip was 2 to 3 ms. The machines are virtual, their network
is a tunnel, and their speeds differ. Each row is one run, from 60 to 78 s, with the surge. Waits are in ms, for reads up to 64 KiB. No check of safety failed in any run.

| Product | p50 | p99 | Late | Waited for units | Refills for 100 reads | Cache misses | Busiest over mean |
|---|---|---|---|---|---|---|---|
| Before mirrors and the score (`2dc8ca0`) | 7.3 | 119 | 0.67% | 42% | 16.7 | | 1.9 |
| The same, with reads of about 17 KB | 4.6 | 26 | 0.03% | 36% | 17.2 | | 2.1 |
| `b6d502d`, with `--no-on-demand` | 8.5 | 123 | 0.50% | 45% | 16.4 | | 1.6 |
| `b6d502d`, with on-demand mirrors | 6.4 | 193 | 1.07% | 9.8% | 9.9 | 0.36% | 1.5 |
| The same, on other machines | 5.9 | 385 | 2.08% | 12.4% | 9.9 | 0.42% | 1.3 |
| There, with one mix of sizes for all agents | 5.0 | 121 | 0.44% | 7.3% | 10.0 | 0.35% | 1.3 |
| Plain, with its own copies; twice | 5.5; 5.4 | 209; 201 | 1.2%; 1.2% | | | | |
| Plain with every file, and one server for each agent; twice | 5.5; 5.3 | 1,180; missed | 4.3%; 4.9% | | | | |
| Plain with every file, and four; on the other machines | 3.8 | 25 | 0 | | | | |

**The miss is there on 50 machines, but far smaller than on 213.** Two copies among 22 servers cannot be as uneven as two among 100. Split evenly among each shot's copies, the schedule gives
the busiest server 2.2 times the mean here, and 3.3 times, or 255 MB/s, at a quarter. Fewer copies of the top shots gave only 2.5 here, so the scenario was not bent for it.
The earlier runs on 213 machines had reads of 15 KB on average. This scenario keeps the brief's mix, which has twice that.

The other scenarios ran once each, at `2dc8ca0`. All but `premiere` were void for timing, as the generator ran 8 to 88 ms late.

| Scenario | Result |
|---|---|
| `crowded-group` | Two elections, and 2,997 of the joins' commands failed. 79% of reads were late for 30 s. The million capabilities took 24 s |
| `small-reads` | 2.8% late when calm, and 40% in the surge. A new job's first reads took 573 ms at p99 |
| `premiere` | Passed. Bystanders' p99 went from 24 to 160 |
| `lost-peers` | 0.2% late with one server paused or killed, 2.2% with 30% paused, and 0.5% with 30% killed. The slowed server kept its readers. The leader named four mergers, and even calm seconds were 2.5% late |

The new `failures.toml` has not run on separate machines.

## The plain control that lost

The first plain control with every file gave each agent one server, and was worse than the one with two copies. We guessed at a cold page cache. Warming it changed nothing, though it stays.
Then we timed one TCP connection between each server and each farm machine. About half the pairs carried 200 MB/s and the rest 60, and two servers gave some or all of them only 25 to 35.
A transcoder reads up to 76 MB/s in the surge, and a renderer 32. So a plain reader now asks the freest of four servers, and none of its reads is late. `b6d502d` has the first way.

That matters to the product too: **a leaf that keeps to one peer must leave it, or use a second, when only its own link is slow.** Most late reads above were the transcoders', or probably those of agents on such links.

## Two checks

`not_stranded` failed in a starved lab, which stops with reads open and so never sees the units that they spent. Each open operation now explains one unit. A read that ended explains none without a fault,
and open reads do not excuse a window that never comes back.

The lab forbade mergers wherever it cut peers off, so nothing checked promise 4 while they work. `short/mergers-cut-off.toml` does, and is void unless a leader had mergers when a fault began.
