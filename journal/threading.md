# Threading: one shared runtime, or a thread for each core

A peer's connections run on one tokio runtime, where an idle thread steals work. nginx does the opposite: each core has its own
listener and poller, and a connection never moves. That saves wake-ups between cores, and might save cache misses.

## Options

1. **One shared runtime** (kept).
2. **A thread for each core** (fd49834, removed in 0d2b3ae). Each is pinned, and has its own scheduler, poller and listener. The
   kernel deals out connections with `SO_REUSEPORT`. The budget stayed behind one lock: a leaf has one line at a peer however many
   connections it uses, and the lock is taken twice a round, not for each read.

`countdown-lab bench serve --server-cores 0-3 --cores 4-19 --seconds 4` with the options shown, with and without `--thread-per-core`.
Four alternate runs of one binary on an otherwise idle 32-core AMD EPYC. Waits are in ms.

| Load | | Shared | A thread for each core |
|---|---|---|---|
| `--size 4096` | Thousand reads a second | 463, 402, 467, 515 | 469, 423, 479, 495 |
| | p99 | 46, 53, 44, 41 | 34, 36, 32, 34 |
| `--size 65536` | Thousand reads a second | 58.7, 51.5, 59.2, 58.3 | 53.1, 51.0, 55.3, 60.8 |
| `--rate 80000`, near capacity | p99 | 466, 721, 251, 121 | 755, 1,551, 778, 771 |
| `--rate 40000 --bulk 3` | p50 | 2.6, 2.6, 2.3, 2.3 | 4.2, 4.5, 4.0, 3.7 |
| | p99 | 12.1, 12.2, 11.6, 11.7 | 15.9, 15.2, 18.7, 13.7 |
| | The bulk readers' MiB/s | 1,547, 1,474, 1,750, 1,762 | 824, 1,099, 1,192, 1,358 |
| `--rate 40000 --bulk 8` | p99 | 14.2, 17.1, 14.8, 13.6 | 21.4, 29.3, 18.3, 16.1 |
| | The bulk readers' MiB/s | 2,363, 1,689, 2,163, 2,341 | 1,562, 1,434, 1,545, 1,793 |

`--rate 140000` was beyond both: a connection reached its limit of reads in flight.

## What we chose

The shared runtime. Under even, saturating load the rates are level, and only there does a thread for each core have the shorter
tail. Real traffic is uneven. A fixed deal then leaves one core with two heavy connections and another with none, and every short read on
the first waits behind them.

## Wrong guesses

- **That a thread for each core would at least win on rate.** What four cores lose against one is not in the scheduler. It is in
  counters that both designs share: our cache of open files goes from 1.4% of the profile to 4.8%, and the kernel's references to
  files and pages from 3.1% to 6.8%.
- **That the tail would show the difference anywhere.** On a faster machine that had a core to spare, two runs of each at `--rate 20000
  --bulk 3` gave a p99 of 5.4 and 5.7 ms shared, against 5.3 and 5.0. Only the bulk rate told them apart there: 7,400 MiB/s against 5,000.
