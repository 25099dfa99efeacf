# What the work on trust cost

The fixes since release 0.7 changed the scheduler, rewrote the receiver and gave each folder [an index of its names](proving-absence.md). Ordinary work was not to get slower. So we timed fd4c3a65 (0.7) against 4db29025.

Most figures did not move, and `put` of small files got faster. On-demand mirrors send 18% more refills. **`peak` failed in two runs of three**, where 0.7 passed all three. In [ten more runs of each](#ten-more-runs-of-peak), the new code passed five and 0.7 eight. That is probably the host's noise, since the two are level when the host is quiet, but it is not proved.

## Method

Release builds ran on an idle machine with 32 cores, a virtual one whose host has other tenants. The commits took turns, three runs each, with no warm-up. Nothing was repeated. Each run played four scenarios with that commit's own lab, and then timed four commands:

```sh
CARGO_PROFILE_RELEASE_DEBUG=0 cargo build --release --locked
target/release/countdown-lab run scenarios/studio.toml --out DIR    # and the other three
```

The tables list the runs in order. Times are in ms, and a ratio is the new median over the old. Every run of every scenario reported a leak of 0. Only `studio` and `new-jobs` revoke anything.

| A whole run, in seconds | fd4c3a65 | 4db29025 |
|---|---|---|
| Wall time | 123; 122; 122 | 119; 124; 122 |
| Processor time | 709; 725; 740 | 733; 742; 734 |
| The machine's cores waited for the host's | 7.9; 3.9; 7.3 | 12.4; **109.6**; 6.1 |

## `studio.toml`

| | fd4c3a65 | 4db29025 | Ratio |
|---|---|---|---|
| Verdict | pass; pass; pass | pass; pass; pass |  |
| p50 | 1.09; 1.12; 1.12 | 1.12; 1.15; 1.09 | 1.00 |
| p99 | 3.39; 3.39; 3.52 | 3.33; 3.46; 3.58 | 1.02 |
| p99.9 | 5.63; 5.50; 5.76 | 5.63; 5.38; 6.01 | 1.00 |
| Longest | 46; 41; 46 | 45; 36; 46 | 0.98 |
| First reads, p50 | 3.01; 3.07; 3.77 | 3.26; 4.99; 3.33 | 1.08 |
| First reads, p99 | 51.2; 53.3; 59.4 | 33.8; 71.7; 44.0 | 0.83 |
| First reads of new jobs, p99 | 9.2; 8.5; 43.0 | 42.0; 8.1; 8.5 | 0.92 |
| Refills a second | 5,316; 5,267; 5,266 | 5,264; 5,259; 5,258 | 1.00 |
| Refills, p99 | 1.82; 1.89; 1.95 | 1.89; 1.89; 2.02 | 1.00 |
| Entitled reads refused, of 510,000 | 0; 0; 0 | 0; 0; 0 |  |

## `speed/peak.toml`

The ratios of waits count the lost run as the worst.

| | fd4c3a65 | 4db29025 | Ratio |
|---|---|---|---|
| Verdict | pass; pass; pass | pass; **failed**; **failed** |  |
| p50 | 1.38; 1.28; 1.38 | 1.28; lost; 1.41 | 1.02 |
| p99 (target 5) | 4.74; 3.90; 4.61 | 4.74; lost; 5.50 | 1.19 |
| p99.9 (target 20) | 9.98; 6.40; 6.53 | 6.78; lost; 11.01 | 1.69 |
| Longest | 48; 70; 45 | 66; lost; 58 | 1.38 |
| First reads, p50 | 139; 164; 102 | 82; lost; 129 | 0.93 |
| First reads, p99 | 352; 754; 209 | 287; lost; 459 | 1.30 |
| Refills a second | 10,522; 10,885; 10,113 | 9,419; 5,324; 10,489 | 0.90 |
| Refills, p99 | 3.26; 2.62; 3.13 | 3.26; 79.87; 3.90 | 1.25 |
| Entitled reads refused, of 407,072 | 0; 0; 0 | 0; lost; 0 |  |

- **The second run** exited with 1, and missed at least one entitled read. The report gives a miss an infinite wait, and our script failed on that value. So the waits, the number of misses and the name of the failed or void check are lost. In that run the cores waited 110 s for the host, against 4 to 12 in the other five. That is the likely cause, but we have only the whole run's total, and cannot show that it fell in this scenario.
- **The third run** waited only 6 s for the host. It missed the target for p99 by 0.5 ms, and served every read. 0.7 came within 0.3 ms of that target, and its own runs differ by 0.8.

Two usable runs cannot tell a slower tail from noise. We read the changes to the scheduler, the peer and the client's read, and found no likely cause. A first read of a file now takes one more lock in the client, and a read that needs a thread for the disk first takes a permit. The scheduler's new rules act only after a fault or an overdue read.

The targets apply to reads of up to 64 KiB, while the table above gives the waits of all reads. In the runs below the two p99s differ by at most 0.25 ms, but for the void run.

### Ten more runs of `peak`

We timed fd4c3a65 against 06c7bffd, built as above, on an idle machine with 32 cores, again a virtual one whose host has other tenants. The commits took turns, 0.7 first, ten runs each, with no warm-up run. None was dropped or repeated. Each took about 20 s and played only this:

```sh
target/release/countdown-lab run scenarios/speed/peak.toml --out DIR
```

The figures come from `report.json`, where an infinite wait is `null`. We did not keep the whole reports. The last column is how long the machine's cores waited for the host's, in all, during that run.

| fd4c3a65 | Verdict | p50 | p99 | p99.9 | First reads, p99 | Up to 64 KiB, p99 | Missed in the warm-up | Wait for the host, s |
|---|---|---|---|---|---|---|---|---|
| 1 | pass | 1.47 | 4.86 | 7.29 | 1343 | 4.74 | 136 | 16.7 |
| 2 | **failed** | 1.34 | 5.12 | 7.93 | 184 | 5.12 | 0 | 8.1 |
| 3 | pass | 1.25 | 3.97 | 7.68 | 377 | 3.90 | 0 | 3.7 |
| 4 | pass | 1.34 | 4.74 | 7.04 | 434 | 4.61 | 0 | 9.0 |
| 5 | pass | 1.38 | 5.12 | 7.93 | 410 | 4.99 | 0 | 12.6 |
| 6 | pass | 1.50 | 4.99 | 7.68 | 541 | 4.99 | 0 | 20.1 |
| 7 | **void** | 2.81 | 65.53 | 217.09 | 1376 | 67.58 | 5,707 | 57.1 |
| 8 | pass | 1.18 | 3.77 | 7.42 | 258 | 3.71 | 0 | 0.6 |
| 9 | pass | 1.18 | 3.77 | 5.76 | 254 | 3.65 | 0 | 0.7 |
| 10 | pass | 1.12 | 3.46 | 6.01 | 221 | 3.39 | 0 | 0.7 |
| Median |  | 1.34 | 4.80 | 7.55 | 394 | 4.68 | 0 | 8.6 |

| 06c7bffd | Verdict | p50 | p99 | p99.9 | First reads, p99 | Up to 64 KiB, p99 | Missed in the warm-up | Wait for the host, s |
|---|---|---|---|---|---|---|---|---|
| 1 | pass | 1.22 | 4.03 | 6.14 | 238 | 3.90 | 0 | 5.4 |
| 2 | pass | 1.15 | 3.90 | 6.53 | 164 | 3.84 | 0 | 18.7 |
| 3 | **failed** | 1.44 | 5.76 | 8.70 | 193 | 5.76 | 0 | 22.4 |
| 4 | **failed** | 2.11 | 8.06 | 11.78 | 242 | 8.06 | 0 | 35.7 |
| 5 | **failed** | 1.76 | 6.40 | 8.96 | 467 | 6.27 | 0 | 27.6 |
| 6 | **failed** | 2.69 | 10.49 | 19.97 | 672 | 10.24 | 2,590 | 72.8 |
| 7 | **failed** | 1.66 | 6.91 | 10.24 | 225 | 6.78 | 0 | 40.1 |
| 8 | pass | 1.22 | 4.09 | 7.29 | 336 | 3.97 | 0 | 1.1 |
| 9 | pass | 1.15 | 3.58 | 6.01 | 254 | 3.52 | 0 | 0.4 |
| 10 | pass | 1.12 | 3.46 | 5.12 | 279 | 3.33 | 0 | 0.4 |
| Median |  | 1.33 | 4.93 | 8.00 | 248 | 4.87 | 0 | 20.6 |

No run missed an entitled read after the scenario's own warm-up, and every leak was 0. A pass exited with 0, and the others with 1. Each failure was the check `targets`, for a p99 over 5 ms, and nothing else. The void run missed both targets, with a load generator that ran 7.4 ms late at p99.

**The verdict: probably noise, and no slowdown is shown. A slowdown on a busy host is not ruled out.**

- **0.7 fails too.** Its p99 ranged from 3.4 to 5.1 ms without the void run, so a target of 5 lies within its noise on this machine.
- **Failures follow the host.** All six runs that waited more than 21 s for it missed the target, and 13 of the other 14 passed. The new code's median p99 of all reads is 1.03 times the old, and it was the slower in five rounds of ten.
- **On a quiet host the two are level.** In the four runs of each that waited under 6 s, the p99 up to 64 KiB was 3.39 to 3.90 ms for 0.7, and 3.33 to 3.97 for the new code. Over all runs, the median processor time was 276 s and 274 s.
- **But the new code failed more often:** five runs of ten against two that did not pass, and seven of 13 against two with the first three rounds. Chance gives such gaps with p = 0.35 and 0.10 (Fisher's exact test, two-sided). Its median p99.9 is also 1.06 times the old.
- **The wait for the host is no independent witness.** Five of the six long waits fell on the new code, and in rounds 3 to 6 it failed while 0.7 passed in between. Code that wakes idle cores more often could itself wait more. The equal waits in rounds 8 to 10 speak against that, but we did not count wake-ups, and we chose the cuts at 6 and 21 s after seeing the figures.

To close the question, run both on a machine that shares its cores with nobody, in random order, with and without a fixed competing load.

## `speed/new-jobs.toml`

| | fd4c3a65 | 4db29025 | Ratio |
|---|---|---|---|
| Verdict | pass; pass; pass | pass; pass; pass |  |
| p50 | 12.80; 12.80; 13.05 | 13.05; 13.05; 13.05 | 1.02 |
| p99 | 75.8; 79.9; 79.9 | 75.8; 79.9; 77.8 | 0.97 |
| p99.9 | 106.5; 116.7; 116.7 | 110.6; 106.5; 108.5 | 0.93 |
| Longest | 156; 135; 135 | 131; 143; 139 | 1.03 |
| First reads, p50 | 13.8; 14.1; 14.1 | 13.8; 14.1; 14.1 | 1.00 |
| First reads, p99 | 96.3; 90.1; 94.2 | 90.1; 94.2; 98.3 | 1.00 |
| First reads of new jobs, p50 | 51.2; 51.2; 51.2 | 51.2; 52.2; 51.2 | 1.00 |
| First reads of new jobs, p99 | 94.2; 98.3; 112.6 | 94.2; 94.2; 96.3 | 0.96 |
| **Refills a second** | 546; 548; 542 | 645; 647; 648 | 1.18 |
| Refills, p99 | 35.8; 33.8; 35.8 | 35.8; 35.8; 33.8 | 1.00 |
| Entitled reads refused, of 48,500 | 0; 0; 0 | 0; 0; 0 |  |

The extra refills are far outside the old range, and no reader waited longer for them. The likely cause is 240b54cc, which we did not time by itself. It has a source with at most 32 lines for mirrors report their fetches each second, so that `show` does not lag. Sources with more lines report as before.

## `faults/leader-and-peer.toml`

A debug build on an overloaded machine had refused 3,084 to 13,806 reads here, against at most 2,512 for the release build of 0.7. We suspected c6e9ccfa and 904f9bbc. With equal builds on an idle machine, neither commit refused a read.

| | fd4c3a65 | 4db29025 | Ratio |
|---|---|---|---|
| Verdict | pass; pass; pass | pass; pass; pass |  |
| p50 | 17.4; 17.4; 17.4 | 17.4; 15.9; 17.4 | 1.00 |
| p99 | 50.2; 49.2; 58.4 | 57.3; 47.1; 63.5 | 1.14 |
| p99.9 | 104; 100; 168 | 160; 100; 188 | 1.54 |
| Longest | 135; 176; 246 | 238; 135; 229 | 1.30 |
| First reads, p50 | 29.7; 23.6; 21.5 | 24.6; 21.0; 22.5 | 0.95 |
| First reads, p99 | 56.3; 69.6; 75.8 | 55.3; 33.8; 69.6 | 0.79 |
| Refills a second | 1,552; 1,581; 1,503 | 1,547; 1,485; 1,551 | 1.00 |
| Refills, p99 | 46.1; 46.1; 52.2 | 48.1; 46.1; 50.2 | 1.04 |
| Late reads (123 are allowed) | 0; 0; 32 | 6; 0; 83 |  |
| Entitled reads refused, of 123,944 | 0; 0; 0 | 0; 0; 0 |  |

The medians of the tail are higher, but both commits have quick and slow runs, and the ranges overlap. This says nothing of how the two compare under overload.

## Commands

Each run started a fresh `countdown up` cluster, with no mirrors of these shares. The small files had 1 KiB of random bytes, 1,000 to a folder, and all files were in the page cache. Every command exited with 0, and the delivered files were compared with their sources.

| | fd4c3a65 | 4db29025 | Ratio |
|---|---|---|---|
| First `share` of 100,000 files | 2,176; 2,009; 1,919 | 1,641; 1,873; 1,761 | 0.88 |
| The same, unchanged | 391; 521; 441 | 407; 473; 425 | 0.96 |
| `put` of 1,000 files | 541; 543; 707 | 388; 455; 439 | 0.81 |
| `put` of 256 MiB | 501; 461; 512 | 448; 503; 490 | 0.98 |

The index of names costs nothing that shows here. `share` changed in other ways too, so this is not the index's cost by itself.

## The independent fault check

Seven runs of 60 s passed on a release build from shortly before the last fixes to mirrors, `put` and the scheduler. Each had four cores.

| Seed | Profile | Faults | Worst leak |
|---|---|---|---|
| 31001 | `everything` | 43 | 44 |
| 31002 | `whole` | 44 | 48 |
| 31003 | `all-new` | 57 | 27 |
| 31004 | `on-demand` | 80 | 43 |
| 31005 | `old-home` | 54 | 0 |
| 31006 | The studio's `studio` | 88 | 21 |
| 31007 | The studio's `everything` | 77 | 32 |

One earlier run, of a debug build on an overloaded machine, missed the 200 ms in 5 of 44 first reads. The controls with planted bugs were not played again.
