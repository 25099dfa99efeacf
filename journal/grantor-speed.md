# The grantor under load: what helped, and what is still slow

**Partly replaced.** The consensus thread remains. The followers' intake that these figures include went with [amounts in the log](amounts-in-the-log.md).

Figures are from `countdown-lab bench refill` on a 32-core virtual machine, over loopback. Those marked *busy* were
taken at a load average of 30 to 110, and are single runs.

## Four doubts

- **A p99 of 2 s, once, with idle grantors.** Not reproduced. On a paused clock 2,000 refills in turn never wait for a
  heartbeat, so one in flight is not stuck by design. Slow writes are now logged, and a run on the machine that had
  shown it logged 0.9 s on all three grantors at one instant, beside compilers that share their disk. That fits, but
  is no proof: openraft's back-off also grew to 1 s at the time.
- **The lease.** With the transfer to nobody taken out, a new test's refill waits 2.011 s, and it fails.
- **A ping behind waiting batches** did wait with them; a new test fails on the old rule. A connection is now read on
  for 64 batches or 256 KiB. At three times capacity, 33 peers moved in one run of three, and none in the others.
- **Needless elections.** None at peak, in overload, or with three busy loops on each grantor's core. One crowd run
  of three, on two cores, went through two terms.

## Spreading what is in flight

With 5 ms added to each sync, a lone refill took 8.7 ms (*busy*) and one in the storm 21-25 ms. The first three
arrivals took the three slots at once, everything else waited a whole commit, and then the slots came free together.
Now a bundle or an entry leaves a quarter of a commit after the last. On a paused clock with a 20 ms round trip, the mean
wait through a follower fell from 80.6 to 69.8 ms, of which 60 are the round trips. On loopback it shows no gain.

More slots did little there. The storm's p99 in three rounds at `0663d96`: 12, 18, 13 ms with two; 12, 34, 13 with
three; 12, 21, 13 with eight.

## A thread for consensus

I expected this to be the large gain, since a commit passes a dozen tasks and each queued behind every ready
connection. It was not. The same three rounds:

| | Shared runtime | One thread of its own | Two |
|---|---|---|---|
| Peak on 2 cores, M a second | 2.25, 1.25, 1.65 | 1.89, 1.22, 1.45 | 1.94, 1.26, 1.73 |
| Storm's p99 on 2 cores, ms | 11, 14, 15 | 12, 34, 13 | 11, 19, 13 |
| Small batches on 6 cores, µs of CPU each | 53, 51, 52 | 47, 47, 50 | 53, 53, 54 |
| Their p99, ms | 65, 168, 80 | 73, 100, 77 | 64, 131, 81 |

So at first it had its thread only above two cores. The crowd, below, showed that two cores need it too.

## Crowds

The first crowd of 30,000 never finished, through the benchmark's own fault: from one source address, 58% of its time
went to the kernel's search for a free port. With an address each they joined in 4 to 6 s, but refills meanwhile had a
p99 of 0.7-1.2 s (*busy*). Handshakes now take turns, eight steps a thread in each round of the scheduler. The p99 is
still 0.49-1.0 s on a quiet machine. A run that measured only during the joining had 111 ms (*busy*), so I suspect the
moment when all 30,000 hang up and dial again.

A profile in quarter seconds confirmed it: for three quarters of a second at that moment, `close` and `free` led. Ten
thousand woken tasks stood in the run queue ahead of the peers' connections. Closing now takes turns as well. Refill p99 in ms, two alternate
rounds (*busy*):

| As it was | Closing in turns | And a thread for consensus on two cores |
|---|---|---|
| 1,133 and 733 | 838 and 159 | 150 and 164 |

The last is kept. The crowd then takes about a second longer to get back.

## The misses

**The storm's p99 is 10 ms, against 5**, as it was at `baseline`. Even at 1,000 refills a second the median is 1.9 ms and
the p99 4.4 (*busy*). There each refill, nearly always an entry of its own, costs the three grantors 50 system calls, 21
context switches and 1.7 ms of CPU. The kernel has 61% of the profile, `finish_task_switch` alone 17%, and `fdatasync` 16%.
No function of ours or openraft's reaches 1%. Neither a log on tmpfs (median 5.0 against 4.7 ms, *busy*) nor
[skipping the log](refill-path.md) lowered the storm's median, so it is the wake-ups and not the disk. About 5% of that
profile was ext4 walking what I took to be the large folios left by zeroing a segment a MiB at a time; it is now zeroed in
16 KiB pieces, whose effect was not measured apart. Fewer hand-offs would take a Raft core that is driven directly.

**Revoking 10,000 takes 9-10 ms at the median and 15-19 at worst**, against 10. About 4 ms is the commit. The profile of the
rest is led by first touches of records and lines, so a revocation now reads 32 records ahead, as a refill does. That too
was not measured apart. Marking only the top and walking the tree afterwards would avoid the wait, at the price of a receipt
that could not yet say who holds what.

## The targets again, on two machines

At `69eeaa0`, alternately with `582f176`, on an undisturbed 32-core virtual machine, with two cores for each grantor. Waits are in ms.

| Options | Figure | `582f176` | `69eeaa0` |
|---|---|---|---|
| `--seconds 3` | M refills a second | 2.08, 1.76, 2.06 | 1.91, 1.55, 1.65 |
| | p99 | 20.5, 35.0, 18.3 | 24.6, 24.0, 35.8 |
| `--seconds 3 --rate 100000` | p99 | 10.9, 12.4, 11.0 | 11.0, 10.9, 11.1 |
| `--seconds 3 --leaves 100000` | M a second | 1.76, 1.35, 1.60 | 1.26, 1.45, 1.33 |
| The same with `--rate 9000000 --in-flight 16` | M a second | 1.71, 1.27, 1.50 | 1.34, 1.34, 1.39 |
| `--seconds 4 --rate 100000 --revocations 40` | Median | 11.0, 12.3, 11.8 | 11.5, 11.6, 10.4 |
| | Worst | 18.5, 25.2, 23.7 | 37.3, 28.6, 22.0 |
| `--seconds 2 --fault kill`; `--fault pause` | Longest wait | 85, 68, 76; 95, 85, 89 | 81, 99, 86; 91, 94, 91 |

**The 78% in overload was a wrong comparison.** The overload runs on 100,000 leaves, and was set against the peak on 5,000, which fit the
processor's cache. Against the peak on the same leaves, the group keeps 93 to 107%. With 100,000 leaves, four of those twelve runs had a needless election,
two at each commit.

**The peak fell by about a fifth between the two commits**, which also bring rings to the ledger. On a faster but shared machine, the medians of seven runs
were 3.75 M at `582f176`, 3.27 with the queries' thread and the door, and 2.72 at `1e7b8b4`, which has rings and no shortcut. Single runs range over a
third, so that points at the causes without separating them.

That faster machine meets the peak's p99 (12.4, 13.7, 14.7) and mostly the storm's (3.3, 4.1, 4.5, and up to 5.3 at the commit before). **Revoking 10,000 misses
on both.** On the faster one the median is 5.4 to 7.6 ms. The worst of a run was 6.8 to 7.9 in three storms with no snapshot, and 12 to 21 in each with one: while a
snapshot is written, the revocation copies every page that it touches, with an allocation for each record's lines. The ledger alone takes 2.2 ms
with a warm cache, spread over the walk, the pushes and the receipt, none of which is worth a millisecond. Nothing was changed.

One profile with a million held lines showed about 100 ms of glibc's `malloc_consolidate` on the consensus thread, in a run with a snapshot. It is the likely cause of that
run's longest wait, 278 ms. mimalloc is [ruled out for the peer's sake](serving.md), and was not measured here.

## The peak is below the baseline's

On the slow kind of host (EPYC family 25), `238ee08` commits [0.74 of `baseline`'s peak](baseline.md). **Rings are probably not the cause**, as
was suspected above. `582f176` has none, and taking turns with it on an idle host of that kind showed no difference beyond the noise:

| M refills a second | `582f176` | `238ee08` |
|---|---|---|
| `--seconds 3` | 1.61, 1.38, 1.40 | 1.78, 1.22, 1.38 |
| With `--leaves 100000` | 1.55, 1.28, 1.33 | 1.43, 1.18, 1.24 |

With 100,000 leaves it is 6 to 8% behind in each pair. One profile of each, on the fast kind (family 26), with `perf record -g -C 0-5` for 2 s:

| | `baseline` | `238ee08` | The same with 100,000 leaves |
|---|---|---|---|
| M refills a second in that run | 4.5 | 2.9 | 2.0 |
| Cores busy, of each grantor's two | 1.30 | 1.03 | 1.11 |
| Of that, the consensus thread | It has none | 0.78 | 0.91 |
| Share of the busy time: `Arc::make_mut` | 25% | 27% | 15% |
| `refill` and `report` | 12% | 15% | 26% |
| `attend` | 4% | 6% | 23% |

The same functions lead in both commits. But one thread now decodes and applies every entry, and the second core mostly idles. That thread is
the likely cause: its own trial, above, had the peak on two cores lower in all three rounds, and it was kept for the crowd's sake. Nothing was changed.
The peak's p99 is the queue of a closed loop, so it passes 20 ms when the rate falls to about 2 M a second, as on the slow kind.

**Needless elections remain on the slow kind**, in saturated runs with 100,000 leaves: one in six at `238ee08`, and one in three at `582f176`. The fast kind had none in
seven. The third column is that load's profile. The thread, which also sends the beacons, is nearly full even on the fast kind. That would explain a late one, but no election was caught in a profile.

**Revoking 10,000** took 13 to 15 ms at the median on the slow kind, and 24 to 34 at worst. On the fast kind it took 4.9 to 6.6, and 9.6 to 10.7. Each run had a snapshot.
