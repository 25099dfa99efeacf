# The final audit

The checks were read against the promises, every change to a check was reviewed, and then each fault scenario was
played once for each seed. At 24cce57 all 19 runs pass. An earlier run of the hostile scenario failed the refill
bound, and nothing was done about it. No safety check failed in any run.

## Checks that changed after a run had failed

| Change | Verdict |
|---|---|
| 92ffc2d: an unanswered read at a peer with no majority is void if the generator is late | **Looser.** A safety failure always stands, and the tests accept a void. Taken back in 5ad6d21 |
| 581490f: with over 64 reads waiting on a line, a refill is timed from the one before | **Looser.** The wait runs from need to usable budget, and this also hid an honest reader's backlog. Taken back in 6ac6ea2 |
| 05a3d18: the download "killed at 60%" | Stricter. The old test killed at the start. The count for 200 MiB is still 217, and two cases were added |
| 63e3e04: longer and later cuts | Stricter faults: the majority is away for 5 s, not 2, and cuts race with revocations. The deep tree also got 6 s longer, which thins its percentiles a little |
| 2e24ecb: a receipt binds only reads that the clocks put after it | As strict as the definition: a reader may learn of a revocation before a retry's receipt is made. The bound of 64 still counts those reads |
| 391a7d5, 0805829: a read that never ended; a pinned read over 1 MiB is split | Corrections to the lab. `gulp` still asks for whole files |
| 8bbbd38: a crowd shares timers | As strict. The lateness counts in the waits |
| 1e8a87f: the test of `--vouch` waits for the hint | As strict about refusals. The hint need no longer come at once |
| 6dc12bf: the speed scenarios went from 128 agents to 104 | A lighter load, in a commit about something else. It is 47% of the measured capacity, and the target says half. No promise rests on it |

With both checks strict, the five short fault scenarios passed their tests on two cores, in one run.

## Runs at 24cce57

One at a time on an otherwise idle virtual machine with 32 AMD EPYC cores, and a release build without link-time
optimization. Times are in ms. "Missed" excuses no settling time, and nor does the p99 in brackets. "Most with no
majority" is the most reads that one leaf got from such peers.

| Scenario | Seed | Result | Reads/s | Missed | Refills/s | Refill p99 | Leak: a leaf, all | Most with no majority | Generator late |
|---|---|---|---|---|---|---|---|---|---|
| studio | 1 | pass | 29,981 | 0 | 3,525 | 4 (4) | 0, 0 | - | 0.3 |
| studio | 2 | pass | 28,196 | 0 | 3,288 | 4 (4) | 0, 0 | - | 0.5 |
| studio | 3 | pass | 28,782 | 0 | 3,465 | 3 (3) | 0, 0 | - | 0.3 |
| refill-storm | 1 | pass | 130,213 | 0 | 125,955 | 21 (21) | 0, 0 | - | 6.5 |
| refill-storm | 2 | pass | 138,386 | 0 | 130,825 | 34 (34) | 0, 0 | - | 10.0 |
| refill-storm | 3 | pass | 131,037 | 0 | 124,973 | 24 (24) | 0, 0 | - | 6.1 |
| deep-tree | 1 | pass | 15,179 | 62 | 3,918 | 6 (15) | 4, 4 | 16 | 0.7 |
| deep-tree | 2 | pass | 14,154 | 59 | 3,758 | 6 (14) | 0, 0 | 22 | 0.8 |
| deep-tree | 3 | pass | 13,981 | 87 | 3,793 | 5 (9) | 0, 0 | 17 | 0.5 |
| fan-out | 1 | pass | 22,288 | 543 | 6,838 | 8 (160) | 15, 129 | 13 | 1.7 |
| fan-out | 2 | pass | 23,286 | 425 | 7,211 | 10 (270) | 18, 59 | 18 | 2.0 |
| fan-out | 3 | pass | 20,907 | 212 | 6,552 | 6 (143) | 10, 36 | 14 | 1.7 |
| hostile | 1 | pass | 7,542 | 0 | 2,759 | 6 (6) | 8, 16 | 15 | 0.5 |
| hostile | 2 | pass | 7,034 | 0 | 2,672 | 6 (7) | 6, 14 | 22 | 0.4 |
| hostile | 3 | pass | 7,253 | 0 | 2,172 | 5 (5) | 13, 13 | 7 | 0.4 |
| laptops | 1 | pass | 727 | 11 | 177 | 143 (434) | 0, 0 | - | 0.4 |
| laptops | 2 | pass | 715 | 306 | 174 | 143 (467) | 0, 0 | - | 0.4 |
| laptops | 3 | pass | 749 | 116 | 170 | 143 (385) | 0, 0 | - | 0.4 |
| power-cuts, 18 machines | 47 | pass | 9,956 | 4,236 | 3,045 | 24 (28) | 0, 0 | 0 | 4.9 |

The last row is `scenarios/machines/power-cuts.toml` on 18 virtual machines of 2 cores, with seven power cuts that
dropped unsynced writes, and three partitions. The faults were those of `power-cuts.faults.toml`.

The storm's generator was over the 5 ms that would have voided a failure. Its lateness counts in the reads' waits.

The simulation, last recorded at 505a4b0, was run again on the same code: seeds 20,000 to 25,999 had 545,005
faults and no failure, and the most that a leaf got after a revocation was 63.

## Earlier runs, at 5ad6d21

| Scenario | Seed | Result | Reads/s | Missed | Refills/s | Refill p99 | Leak: a leaf, all | Most with no majority | Generator late |
|---|---|---|---|---|---|---|---|---|---|
| hostile | 1 | **fail**: `refill_wait` | 7,539 | 0 | 3,334 | 803 (770) | 16, 21 | 11 | 3.1 |
| deep-tree | 1 | pass | 15,176 | 36 | 3,878 | 5 (10) | 0, 0 | 21 | 0.7 |
| laptops | 1 | pass | 725 | 81 | 179 | 152 (467) | 0, 0 | - | 0.4 |
| studio | 1 | pass | 29,982 | 0 | 3,632 | 4 (4) | 0, 0 | - | 0.4 |
| hostile, homes on tmpfs ¹ | 1 | **fail**: `refill_wait` | 7,497 | 168 | 3,261 | 352 (352) | 19, 32 | 24 | 4.2 |
| fan-out ¹ | 1 | **void**: `refill_wait` | 22,868 | 8,615 | 8,091 | 2,064 (2,064) | 5, 30 | 20 | 25.1 |
| refill-storm ¹ | 1 | **void**: three timing checks | 130,783 | 699 | 104,564 | 152 (152) | 0, 0 | - | 151.6 |

¹ Other work was loading the machine.

The hostile failure came on a quiet machine. Its slow refills lay between 3 and 5 s, while the corrupted peer fetched
30 files to the disk that all three grantors shared, and honest readers' median wait rose from 1 ms to 49. With homes
on tmpfs that stretch was clean, and the slow refills came later. So the repair's writes probably held up the grantors'
syncs; the syncs themselves were not timed. No later commit addresses it, so expect it again where a mirror and the
grantors share a disk.

## What a pass does not show

- **Promise 4's 200 ms holds only outside warm-up and settling time.** With no settling time, the laptops miss it on
  every seed and the fan-out on one. The storm's 5,000 holders start in its warm-up, where first reads take 1.1 to
  1.4 s at p99. It is also broken by the collapse on 639 machines: see [scale.md](scale.md).
- **The refill wait is the peer's own figure**, and leaves out a refill that never comes. The clients' side of that
  check, first reads, had no sample in the deep tree, the fan-out, the hostile scenario or the laptops.
- **Real runs stay far below 64.** At 24cce57 the most was 18 after a revocation and 22 with no majority, and on 18 machines both
  were 0. A window of 64 for each peer might pass here. The receipts, the simulation and the models guard that bound.
- **A read that was sent before the acknowledgment is not counted as leaked**, however late it is served. It is only
  reported. The simulation counts replies as they leave the peer.
- **`no_reuse` sees a reuse only where no refill was possible.** That was so for 4,657 revoked leaves, and never for
  want of a majority. Elsewhere a reuse shows only if the count runs out.
- **`not_stranded` is loose.** It allowed 232,320 lost units, and 1,887 were lost.
- **`revocation_stays` samples** one line of descendants, just after the acknowledgment, after grantors restart and at
  the end. A forgotten revocation elsewhere would show in `leak_bound`.
- **Old and empty disks on real processes come one at a time**, with two good replicas up. Plain Raft might survive
  that. The rule is pressed by the grantor's and the command's tests, the model and the simulation.
- **No scenario lists a folder or jumps a clock**, and on one machine a crash keeps unsynced writes.

## Runs at 6ad5fb9

Two product changes landed after the audit: 186473f (exit without the C libraries' exit handlers) and 6ad5fb9 (a
thread for a peer's refills). Six scenarios were then played on a release build with both: seed 1, once each, one at
a time, over loopback. All six pass. None failed and none was void. The columns are as above.

| Scenario | Result | Reads/s | Missed | Refill p99 | Leak: a leaf, all | Most with no majority | Generator late |
|---|---|---|---|---|---|---|---|
| studio | pass | 29,982 | 0 | 4 (4) | 0, 0 | - | 0.5 |
| refill-storm | pass | 130,092 | 0 | 27 (27) | 0, 0 | - | 14.1 |
| deep-tree | pass | 15,182 | 6 | 5 (11) | 0, 0 | 26 | 0.7 |
| fan-out | pass | 22,346 | 125 | 7 (160) | 15, 112 | 15 | 1.7 |
| hostile | pass | 7,543 | 0 | 5 (5) | 5, 11 | 14 | 0.5 |
| laptops | pass | 725 | 84 | 143 (418) | 0, 0 | - | 0.4 |

- **Promises 1, 2, 3 and 5 held.** No revocation was undone, the worst leak was 15 of the 64 allowed, no count was
  exceeded, and all 3,987,312 compared ranges matched.
- **Promise 4 held outside settling time.** Every miss fell in settling time. Counting that time, the laptops' refills
  are still over 200 ms. Only the deep tree, the fan-out and the hostile scenario read with no majority.
- **The storm shows no gain from the new thread**: 27 ms, against 21 to 34 before. Its generator was again over 5 ms
  late, and the machine's load average was 18 to 26 during these runs, so this is no close comparison.
- **No process ended by itself**, which the lab would report and fail on, and its output has no panic. The daemons'
  own logs were not kept with the reports, so a panic that ended only a task would not have been seen. These runs do
  not show that the rare crash at exit is gone.

**The test changed in 7a25f43**, `every_refill_is_timed_from_the_oldest_read_that_waits`, is stricter where promise 4
needs it. For a queue of 2,000 reads the old test demanded 1 or 2 slow refills, and so required the timing that hid a
backlog. The new one demands at least 31, which that timing fails. It has no upper bound there, so it would not catch
a long queue's waits being overstated, which can only fail a run wrongly. The case of 60 reads still demands exactly 1.

## Runs at 042d521

One more product change landed: 042d521 (bound a handshake's wait for its turn). Six scenarios were played on a
release build with it: seed 2, once each, one at a time, over loopback. All six pass. None failed, was void or was
skipped. The columns are as above.

| Scenario | Result | Reads/s | Missed | Refill p99 | Leak: a leaf, all |
|---|---|---|---|---|---|
| deep-tree | pass | 14,153 | 15 | 8 (13) | 0, 0 |
| fan-out | pass | 23,363 | 0 | 15 (217) | 12, 69 |
| hostile | pass | 7,033 | 0 | 6 (6) | 5, 8 |
| laptops | pass | 720 | 158 | 135 (483) | 0, 0 |
| refill-storm | pass | 138,456 | 0 | 16 (16) | 0, 0 |
| studio | pass | 28,195 | 0 | 3 (3) | 0, 0 |

- **Promises 1, 2, 3 and 5 held.** No revocation was undone, the worst leak was 12 of the 64 allowed, no count was
  exceeded (none was reached in the fan-out or the storm), and all 4,077,548 compared ranges matched.
- **Promise 4 held outside settling time.** Counting that time, refills are over 200 ms in the laptops and the
  fan-out, as they were on this seed at 24cce57. Only the deep tree, the fan-out and the hostile scenario read with no
  majority, and a leaf got at most 22 reads there.
- **Ten of the deep tree's misses fell outside settling time**, of its tasks' 229,573 reads. `entitled_served` allows
  that, and their cause was not traced. At 6ad5fb9, on seed 1, there were none. All other misses fell in settling time.
- The storm's generator ran 9.7 ms late at p99, and the machine's load average was 11 before the runs and 19 after,
  so the timings are no close comparison. These runs do not show whether any handshake reached the new bound.
