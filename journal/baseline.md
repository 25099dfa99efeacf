# The baseline

Commit `c4b587a`, called `baseline` in this journal, is the first with the main job end to end. It hashes on every read, sizes spare units by
a count of recent reads, and runs each process on one shared runtime. Later versions are measured against it.

## Against `238ee08`

Three runs each, taking turns, on an otherwise idle 32-core virtual machine of the slow kind (AMD EPYC, family 25). Each commit ran its own
`countdown-lab`, with the commands in [the performance page of that time](performance-before-advances.md). The gain is the ratio of the medians.

| A second | `baseline` | `238ee08` | Gain |
|---|---|---|---|
| Reads of 4 KiB, one core | 43,611; 44,859; 46,018 | 111,620; 121,372; 113,418 | 2.53 |
| 64 KiB | 10,162; 9,322; 9,433 | 16,797; 16,248; 14,595 | 1.72 |
| 1 MiB | 811; 827; 854 | 1,225; 1,234; 1,299 | 1.49 |
| 4 KiB, four cores | 148,862; 153,056; 150,464 | 374,920; 439,954; 439,758 | 2.92 |
| Refills at peak, millions | 1.75; 2.45; 1.95 | 1.34; 1.44; 1.49 | **0.74** |

| p99, ms | `baseline` | `238ee08` |
|---|---|---|
| Reads of 4 KiB, one core | 333; 345; 342 | 159; 119; 146 |
| 64 KiB | 624; 782; 728 | 192; 156; 186 |
| 1 MiB | 1,439; 1,464; 1,573 | 1,447; 1,297; 1,281 |
| 4 KiB, four cores | 114; 113; 107 | 56; 47; 47 |
| Refills at peak | 20.7; 17.4; 27.4 | 28.3; 25.5; 23.5 |
| The storm of 100,000 refills a second | 11.8; 11.5; 11.4 | 11.9; 13.7; 12.0 |

All but the storm are closed loops at saturation, so their waits are queues, not what a reader sees at peak.

Every run of reads is clear of `baseline`'s range. **The grantors got slower**: their peak is below it in every run, and the storm's tail is no
better ([grantor-speed.md](grantor-speed.md)).

The same on the fast kind (family 26), on a machine where other work ran between the runs:

| A second | `baseline` | `238ee08` | Gain |
|---|---|---|---|
| Reads of 4 KiB, one core | 72,166; 77,078; 72,781 | 253,155; 270,811; 223,975 | 3.48 |
| 64 KiB | 22,456; 23,320; 21,695 | 38,946; 39,213; 42,457 | 1.75 |
| 1 MiB | 2,222; 2,070; 2,220 | 3,354; 3,497; 3,214 | 1.51 |
| 4 KiB, four cores | 247,857; 245,409; 232,563 | 915,510; 939,318; 935,306 | 3.81 |
| Refills at peak, millions | 3.31; 3.13; 3.51 | 3.57; 3.77; 2.92 | 1.08 |

There the peaks overlap, and one more pair, taken for a profile, had `baseline` ahead by 4.5 to 2.9. `baseline`'s storm did not start in these
rounds, as its port was still in use. A run by itself had a p99 of 3.7 ms, against 2.4 to 3.0 at `238ee08`.

## Against `7a25f43`

The scenario of 64 agents on 16 peers, `studio.toml`, ran three times at `baseline` with only the leak, count and bytes checks: 29,983 reads a
second, no miss, and a p99 of 6.7, 6.8 and 6.8 ms. `7a25f43` gave 6.0, 6.5 and 6.5 ms, with 40% fewer refills. So the work up to there bought
capacity, and little of the tail, which was the grantors' commit time. The scenario had passed every check at `01b54f9`, just before `baseline`, on an
overloaded machine.
