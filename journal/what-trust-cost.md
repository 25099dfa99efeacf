# What the work on trust cost

The fixes since release 0.7 changed the scheduler, rewrote the receiver and gave each folder [an index of its names](proving-absence.md). Ordinary work was not to get slower. So we timed fd4c3a65 (0.7) against 4db29025.

Most figures did not move, and `put` of small files got faster. Two are worse: **`peak` failed in two runs of three**, where 0.7 passed all three, and on-demand mirrors send 18% more refills.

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
- **The third run** has no such excuse. It missed the target for p99 by 0.5 ms, and served every read. 0.7 came within 0.3 ms of that target, and its own runs differ by 0.8.

Two usable runs cannot tell a slower tail from noise. We read the changes to the scheduler, the peer and the client's read, and found no likely cause. A first read of a file now takes one more lock in the client, and a read that needs a thread for the disk first takes a permit. The scheduler's new rules act only after a fault or an overdue read. The next step is ten alternating runs of this scenario alone, with whole reports kept.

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
