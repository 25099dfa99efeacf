# The work on starts, load and sites, timed

[Credit at birth](credit-at-birth.md) and [the rule of admission](admission.md) left doubts. Was `peak` slower? Did the rule lose on mirrors that lack processor time? So we timed 198bfacb against two older builds.

- **Better:** first reads, crowded links, and the tail of short jobs on mirrors. `peak` is no slower.
- **Probably worse:** a crowd on mirrors' processors collapsed at its peak in two runs of three. `leader-and-peer` had late reads in two of three. Short jobs on mirrors have a higher median and 61% more refills.
- **No verdict:** `deep-tree`.

## Method

Release builds ran on an idle virtual machine with 32 cores (AMD EPYC), whose host has other tenants. The commits took turns, the old one first, three runs each, with no warm-up. None was dropped or repeated.

```sh
CARGO_PROFILE_RELEASE_DEBUG=0 CARGO_PROFILE_RELEASE_LTO=off \
  cargo build --release --locked -p countdown -p countdown-lab
target/release/countdown-lab run scenarios/studio.toml --out DIR    # and the others
python3 scripts/bench overload "$PWD/target/release" processors-crowd    # and links-crowd
```

`peak` and `short-jobs-on-mirrors` had `--control`. Tables list the runs in order, and times are in ms unless marked. "Stolen" is the steal time in `/proc/stat`, over all cores, during that scenario. The stages of the slowest 1% are means, and only the largest were kept. Every scenario that gave a report had a leak of 0.

| A whole run, in seconds | Old | 198bfacb |
|---|---|---|
| Against 0.7: processor time | 808; 818; 818 | 829; 828; 824 |
| Against 0.7: the cores waited for the host's | 1.7; 4.2; 3.0 | 14.6; 1.7; 8.2 |
| Second series: the cores waited for the host's | 90; 690; 42 | 12; 233; 381 |

Most of the second series' waiting fell in `deep-tree`.

## Against 0.7

The old build is fd4c3a65. Each commit used its own lab, and the scenario files are the same. The new lab waits for its mirrors before the load, so **some of the gain in first reads may be the lab's**. The old lab records no stages. No run refused an entitled read, or missed one in its warm-up.

### `studio.toml`

| | fd4c3a65 | 198bfacb |
|---|---|---|
| Verdict | pass; pass; pass | pass; pass; pass |
| p50 | 1.15; 1.15; 1.15 | 1.22; 1.18; 1.18 |
| p99 | 3.33; 3.26; 3.33 | 3.46; 3.33; 3.33 |
| p99.9 | 5.50; 5.38; 6.27 | 5.38; 4.86; 4.99 |
| Late reads | 0; 0; 0 | 0; 0; 0 |
| First reads, p99 | 43.0; 52.2; 48.1 | 6.7; 7.9; 6.4 |
| First reads of new jobs, p50 | 4.61; 4.61; 4.74 | 3.52; 3.13; 3.58 |
| First reads of new jobs, p99 | 8.96; 7.93; 8.70 | 7.55; 7.29; 6.40 |
| Refills a second | 5,301; 5,277; 5,253 | 5,296; 5,294; 5,319 |
| Refills, p99 | 2.02; 2.02; 2.11 | 1.82; 1.63; 1.76 |
| Cores of the readers | 4.33; 4.41; 4.45 | 4.88; 4.74; 4.73 |
| Cores of the peers | 4.15; 4.15; 4.19 | 4.41; 4.31; 4.31 |
| Stolen, s | 0.2; 0.6; 0.5 | 2.0; 0.6; 2.3 |

The slowest 1% took 3.7 to 3.9 ms: units 1.1 to 1.3, network 1.0, queue 0.8 to 0.9, and the generator 0.4 to 0.5. The readers use 7% more processor time, which includes the new lab's stamps.

### `speed/peak.toml`

| | fd4c3a65 | 198bfacb |
|---|---|---|
| Verdict | **failed**; **failed**; pass | **failed**; pass; pass |
| p50 | 1.31; 1.60; 1.44 | 1.47; 1.22; 1.25 |
| p99 | 6.14; 5.38; 4.61 | 5.76; 4.22; 4.35 |
| p99.9 | 39.9; 16.4; 7.17 | 8.96; 12.8; 7.81 |
| Up to 64 KiB, p99 (target 5) | 5.89; 5.25; 4.48 | 5.63; 4.03; 4.22 |
| The same from plain servers | 3.71; 3.71; 3.58 | 3.84; 3.77; 3.77 |
| Late reads | 0; 0; 0 | 0; 0; 0 |
| First reads, p50 | 74; 184; 184 | 4.4; 3.7; 4.1 |
| First reads, p99 | 168; 688; 426 | 11.0; 7.9; 7.3 |
| Refills a second | 9,476; 11,111; 10,350 | 8,979; 9,045; 9,051 |
| Refills, p99 | 3.39; 3.90; 3.13 | 3.77; 2.50; 3.26 |
| Cores of the grantors | 2.96; 2.99; 3.03 | 3.61; 3.99; 3.88 |
| Cores of the peers | 10.6; 11.1; 10.9 | 8.97; 8.57; 8.73 |
| Stolen, s | 1.1; 3.2; 2.0 | 12.4; 0.8; 5.4 |

Each failure was the check `targets` alone. The new build's came with 3.8% of processor time stolen during the load, against 0.1 and 0.8% in its passes. The ranges overlap, so these runs show neither a slowdown nor a sure gain. The grantors use 30% more processor time, which we did not trace.

| Slowest 1% of 198bfacb | All | Units | Queue | Network | Generator | Verify |
|---|---|---|---|---|---|---|
| Run 1 | 6.96 | 2.53 | 1.83 | 1.66 | 0.63 | 0.13 |
| Run 2 | 6.73 | 1.66 | 1.41 | 1.95 | 1.33 | 0.17 |
| Run 3 | 5.64 | 2.76 | 1.14 | 1.13 | 0.34 | 0.10 |

### `speed/new-jobs.toml`

| | fd4c3a65 | 198bfacb |
|---|---|---|
| Verdict | pass; pass; pass | pass; pass; pass |
| p50 | 13.1; 13.1; 13.1 | 13.1; 13.1; 12.8 |
| p99 | 77.8; 77.8; 77.8 | 75.8; 75.8; 75.8 |
| p99.9 | 115; 113; 111 | 109; 109; 109 |
| Late reads | 0; 0; 0 | 0; 0; 0 |
| First reads, p99 | 90.1; 90.1; 94.2 | 69.6; 81.9; 79.9 |
| First reads of new jobs, p50 | 51.2; 51.2; 52.2 | 51.2; 52.2; 51.2 |
| First reads of new jobs, p99 | 98.3; 96.3; 96.3 | 96.3; 96.3; 94.2 |
| Refills a second | 552; 551; 550 | 635; 636; 640 |
| Refills, p99 | 35.8; 35.8; 35.8 | 35.8; 35.8; 35.8 |
| Stolen, s | 0.1; 0.1; 0.1 | 0.1; 0.1; 0.1 |

New jobs gain nothing here. The slowest 1% took 86 to 89 ms: dialling 20 to 22, the delegation 20 to 21, network 13, and units 12 to 13. The extra refills [were there before](what-trust-cost.md).

### `faults/leader-and-peer.toml`

| | fd4c3a65 | 198bfacb |
|---|---|---|
| Verdict | pass; pass; pass | pass; pass; pass |
| p50 | 17.9; 18.4; 17.4 | 16.9; 17.4; 17.9 |
| p99 | 51.2; 55.3; 51.2 | 49.2; **73.7**; **69.6** |
| p99.9 | 111; 102; 104 | 104; **197**; **188** |
| Late reads (123 are allowed) | 0; 0; 0 | 0; **97**; **78** |
| First reads, p99 | 71.7; 90.1; 56.3 | 25.6; 24.6; 26.6 |
| Refills a second | 1,546; 1,617; 1,573 | 1,575; 1,583; 1,590 |
| Refills, p99 | 48.1; 50.2; 48.1 | 46.1; 58.4; 56.3 |
| Stolen, s | 0.3; 0.3; 0.3 | 0.1; 0.2; 0.4 |
| Slowest 1%: all | | 70; 132; 129 |
| Slowest 1%: units | | 64; 80; 82 |
| Slowest 1%: other peers | | 3; 45; 40 |

The host was quiet, so it does not explain the two slow runs. Their slowest reads lost 40 to 45 ms at peers that did not serve them. [Earlier runs](what-trust-cost.md) had 0, 0 and 32 late reads for 0.7, and 6, 0 and 83 after the work on trust. So the change may date from that work. We did not trace it.

## Against the code before this work

The old build is 7a7a5d94: the product as it was after the work on trust, with the new lab. Both builds played the scripts and scenario files of 198bfacb.

### Overload

The figures are thousands of reads a second that were in time, for 200 jobs.

| `processors-crowd` | Offered | 7a7a5d94 | 198bfacb |
|---|---|---|---|
| Half the peak | 3.2 | 3.2; 3.2; 3.2 | 3.2; 3.2; 3.2 |
| The peak | 7.1 | 7.1; 6.3; 6.9 | **3.2**; **2.3**; 7.1 |
| Twice | 14.0 | 1.9; 3.1; 0.5 | 1.0; 0.3; 1.2 |
| Four times | 27.9 | 0.9; 1.8; 0.6 | 0.9; 1.4; 1.1 |
| Half again | 3.4 | 2.5; 2.7; 2.1 | 1.3; 2.1; 2.0 |
| Calm jobs' worst p99 | | 8; 8; 10 | 6; 10; 5 |
| Stolen, s | | 4.2; 0.4; 6.6 | 1.3; 13.2; 0.1 |

Both builds collapse, and all six runs fail the script's test. **The new rule gains nothing here, and is probably a loss.** It collapsed at the peak itself twice, once with less time stolen than two of the old runs, and it recovered no sooner. The peak is close to what the mirrors' core can carry, so a small added cost could do this. We did not measure the cause.

| `links-crowd` | Offered | 7a7a5d94 | 198bfacb |
|---|---|---|---|
| Half the peak | 3.2 | 3.2; 3.2; 3.2 | 3.2; 3.2; 3.2 |
| The peak | 7.1 | 7.1; 7.1; 7.1 | 7.1; 7.1; 7.1 |
| Twice | 14.0 | 0.8; 0.8; 0.8 | 4.5; 4.5; 4.5 |
| Four times | 27.9 | 0.0; 0.0; 0.0 | 5.1; 5.1; 5.1 |
| Half again | 3.4 | 0.2; 0.2; 0.2 | 2.4; 2.4; 2.4 |
| Calm jobs' worst p99 | | 8; 8; 11 | 7; 10; 9 |
| Stolen, s | | 0.3; 0.6; 9.3 | 0.2; 12.7; 0.3 |

This gain is clear: 63 and 72% of the peak are in time, against 11 and 0%. It misses the aim of 90%, and recovery takes about 2 s where the aim is 1. The script prints no stages. The generator was 2 to 3 ms late at p99 in both cases.

### `speed/short-jobs-on-mirrors.toml`

| | 7a7a5d94 | 198bfacb |
|---|---|---|
| Verdict (it has no target for waits) | pass; pass; pass | pass; pass; pass |
| p50 | 0.98; 1.34; 1.25 | **1.60; 2.56; 1.50** |
| p99 | 12.0; 16.9; 16.9 | 7.4; 12.8; 5.9 |
| p99.9 | 17.4; 25.6; 24.6 | 12.8; 21.0; 11.3 |
| Late or refused | 0; 0; 0 | 0; 0; 0 |
| After the first burst, p99 | 9.2; 12.5; 12.8 | 5.4; 10.0; 3.7 |
| The same from plain servers | 1.44; 2.94; 2.50 | 1.31; 2.94; 3.20 |
| Times plain (the aim is 2) | 6.4; 4.3; 5.1 | 4.1; 3.4; 1.2 |
| First reads of new jobs, p50 | 8.7; 11.0; 10.2 | 3.1; 4.7; 2.9 |
| First reads of new jobs, p99 | 13.3; 18.4; 19.5 | 7.2; 13.6; 5.4 |
| From `delegate` to the first read, p99 | 21.5; 30.7; 33.8 | 17.4; 29.2; 13.8 |
| Refills a second | 4,656; 4,496; 4,533 | **7,324; 7,777; 7,201** |
| Refills, p99 | 9.5; 13.6; 13.6 | 2.9; 5.8; 1.8 |
| Stolen during the load, % | 0.7; 4.3; 4.7 | 2.8; 11.4; 0.3 |
| Slowest 1%: all | 14.3; 20.3; 19.7 | 10.0; 16.0; 8.4 |
| Slowest 1%: units | 7.2; 9.6; 10.7 | 1.6; 3.9; 1.0 |
| Slowest 1%: delegation | 4.4; 5.8; 4.8 | 5.0; 6.8; 4.9 |
| Slowest 1%: routes | 1.3; 1.9; 2.0 | 1.2; 1.8; 1.2 |

The tail is shorter, and its largest part is now the delegation. The median read is slower. The 1.2 flatters the new build, as that run's plain servers were slow: against their best run it is 2.8.

### `deep-tree.toml`

**Five runs of six gave no report, by our mistake.** We ended the lab after 75 s, when it had finished the load and was playing the schedule against plain servers. We kept only its last line of progress, for second 36.

| | 7a7a5d94 | 198bfacb |
|---|---|---|
| Missed in the last second | 0; 11,656; 0 | 0; 0; not kept |
| Stolen, s | 82; 677; 5 | 1; 175; 377 |

The new build's third run did report, with 30% of processor time stolen during the load. `refill_wait`, `entitled_served` and `targets` were void, and the other checks passed. Of 486,218 reads, 151,318 were late and 35,568 were refused. The p50 was 26 ms, refills had a p99 of 3.3 s, and the cut from the grantors was felt for 15.7 s. The slowest 1% took 6.7 s: queue 4.0, generator 1.5, units 0.7 and other peers 0.3.

The old build also broke down on a starved host. How the two compare on a quiet one is still unknown. Allow more than 75 s for a run.
