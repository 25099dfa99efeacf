# One score for choosing a peer

Replaced by [one scheduler](one-scheduler.md).

## The problem

Readers ranked peers by a hash. One more rule sent a third of them elsewhere when pings queued. The busiest server sent 1.9 to 2.2 times the mean on 50 machines, and 5.3 times on 213.
With on-demand mirrors the choice matters more: a leaf sends everything to one peer, and a move costs its whole working set.

Figures are single runs of `cooperative.toml` on 50 machines, after a minute and with the surge, in ms. Runs of one build differ by a factor of two in the p99.

## The score

A peer says its load and its queue in its answers to pings. The reader adds the logarithm of the load against the others', the logarithm of the wait, and a step for each rank. The code is `client/src/routes/score.rs`.
Each reader has its own fixed random leaning toward each peer, from the Gumbel distribution. Readers therefore divide smoothly by cost, with no herd and no shared state.

| | p50 | p99 | Late | Busiest server |
|---|---|---|---|---|
| Hash and the rule for queues | 7.3 | 119 | 0.67% | 1.88 times the mean |
| The score alone, with no on-demand mirrors | 8.5 | 123 | 0.50% | 1.59 |

By itself the score evens the load and gains no time. A file with two copies leaves little to choose.

## Wrong guess: load tells which peer is slow

With mirrors the p99 got worse: 193 and 385 in two runs. We blamed the tenth of the servers that run at half speed, and played the scenario with all alike. That gave 121, where plain had 29.
A trace of each leaf showed the late reads in a few leaves, whose servers were not busy. One path between two machines carried from 25 to 200 MB/s, whatever the load at either end. A transcoder wants about 40.
A hopping leaf spreads its bytes over many paths, and so had hidden this.

So the reader also times a MiB from each peer, and the score counts that (`feda869`). No path counts as better than the best seen in the last moments, since the reader's own link may be the limit.

## Long reads spill

Even on a fair path, short reads wait behind a leaf's own long replies. A read of over 64 KiB now goes to a full copy when it would arrive there 8 ms sooner. This is a real trade-off, and both were run with one build.

| | p50 | p99 | Late | Calm p99 | Reads that wait for units, calm | Refills for each 100 reads |
|---|---|---|---|---|---|---|
| All at the home | 4.1 | 221 | 1.2% | 92 | 0.9% | 7.5 |
| **Long reads spill** | 3.65 | 44 | 0.37% | 22 | 8.4% | 9.3 |

The first run had one starved farm machine, which overstates the gain. Its p99 from 15 to 60 s was 45, against 23. A spilled read has no units waiting, so spilling misses the target of 2% that wait. We chose the time that users see.
To get the loser, set `SPILL_GAIN` at `feda869` to 8 s.

## Moves that made things worse

| What happened | The rule now |
|---|---|
| In a surge three leaves moved to one slow server at once, and each brought its fetches | The odds of a move grow with the square of the gain, and a reader that keeps moving waits ever longer (`1725c04`) |
| On 213 machines, each waiting read reviewed its peers. That filled the farm's processors, which made peers look silent, which moved more reads | A read whose peer is in order does not review. The silence limit doubles with each false alarm, and halves every 2 s (`4693e69`) |
| When all peers were slow, differences of 100 ms among waits of 1 s moved readers | Waits count by their ratio (`4693e69`) |

## Missed

The readers of a server that is cut to a fifth of its speed should have left in 1 s. On 213 machines it lost about half of its reads in 2 s at `1725c04`. In two runs after `4693e69` it lost none, and a quarter in 7 s.
The rules that calm a cold start may have cost this, and [the tail in a surge](bytes-to-the-units.md#4-the-surge-not-mended).
