# The second pass, timed

After [the last timings](starts-load-and-sites-timed.md), we changed [starts](hops-of-a-start.md), [overload](pacing-a-crowd.md), [the tools](tools-beside-their-floor.md) and [`submit`](exact-bases.md). So we timed dc49cd46 against release 0.7, which is fd4c3a65. Later commits changed the ledger's windows and the scheduler a little, and were not timed.

- **Better:** the tail and first reads of `peak`, the tail of short jobs on mirrors, the grantors' processor time under steady load, and many jobs on one node.
- **Worse:** short jobs on mirrors have a median about half as high again, and 55% more refills, which cost grantors and peers more. `new-jobs` has 16% more refills.
- **Perhaps worse:** the tail of `leader-and-peer`, in one of two quiet runs, and new jobs' first reads at p99.
- **Bad in both builds:** `peak` collapses when the machine lacks processor time. On 32 cores that happened once, and to the new build.

## Method

Release builds ran on two virtual machines with 32 cores (AMD EPYC, Linux 6.18), one for each series. The commits took turns, the old one first, three runs each, with no warm-up. None was dropped, repeated or cut off.

```sh
CARGO_PROFILE_RELEASE_DEBUG=0 CARGO_PROFILE_RELEASE_LTO=off \
  cargo build --release --locked -p countdown -p countdown-lab
target/release/countdown-lab run scenarios/studio.toml --out DIR    # and the others
```

`peak` and `short-jobs-on-mirrors` had `--control`. Tables list the runs in order, and times are in ms unless marked. A late read took over 200 ms. A dash is a quantile that fell on a missed read. "Stolen" is the steal time in `/proc/stat`, over all cores, from a scenario's set-up to its end.

**Other tenants starved the host during parts of both series**, so read each figure beside its stolen time. Most scenarios have only two quiet runs of each build, and some have one.

Each commit used its own lab, on the new commit's scenario files. The new lab waits for its mirrors before the load, and its slow disks disturb the readers less. **So some of the gain in first reads and in short jobs may be the lab's.** The old lab records no stages.

## The main job

Every run had a leak of 0. No check of counts or bytes failed, and only `peak` missed a read.

| A whole run, in seconds | fd4c3a65 | dc49cd46 |
|---|---|---|
| Processor time | 986; 955; 928 | 1,077; 859; 834 |
| The cores waited for the host's | 284; 89; 6.4 | 583; 2.0; 1.2 |

### `studio.toml`

| | fd4c3a65 | dc49cd46 |
|---|---|---|
| Stolen, s | 0.2; **82**; 1.5 | **207**; 0.2; 0.3 |
| Verdict | pass; pass; pass | pass; pass; pass |
| p50 | 1.12; 1.73; 1.15 | 3.77; 1.15; 1.12 |
| p99 | 3.26; 7.68; 3.39 | 15.9; 3.13; 3.07 |
| p99.9 | 5.63; 11.8; 6.01 | 31.2; 4.74; 4.61 |
| Late reads | 0; 0; 0 | 0; 0; 0 |
| First reads, p99 | 51.2; 139; 37.9 | 20.0; 5.76; 6.91 |
| First reads of new jobs, p99 | 8.96; 16.9; 8.70 | 18.9; 6.78; 6.40 |
| From `delegate` to the first read, p99 | | 39.9; 9.98; 11.5 |
| Refills a second | 5,307; 5,155; 5,278 | 4,961; 5,261; 5,267 |
| Cores of the grantors | 3.42; 3.12; 3.47 | 1.91; 1.60; 1.57 |
| Cores of the peers | 3.93; 4.64; 4.15 | 5.03; 4.00; 3.90 |
| Cores of the readers | 4.09; 4.92; 4.39 | 5.12; 4.23; 4.19 |

The grantors use less than half their former processor time. In the quiet runs the slowest 1% spent about 1 ms each on the queue, the network and units.

### `speed/peak.toml`

| | fd4c3a65 | dc49cd46 |
|---|---|---|
| Stolen, s | **105**; 7.4; 4.2 | **267**; 1.0; 0.5 |
| Verdict | **failed**; **failed**; pass | **void**; pass; pass |
| Reads a second | 58,148; 58,181; 58,153 | **25,123**; 58,153; 58,153 |
| p50 | 1.41; 1.85; 1.38 | –; 1.22; 1.18 |
| p99 | 11.3; 6.14; 4.61 | –; 3.58; 3.52 |
| p99.9 | 25.1; 9.98; 6.53 | –; 5.25; 5.89 |
| Up to 64 KiB, p99 (target 5) | 11.3; 6.14; 4.48 | –; 3.52; 3.46 |
| The same from plain servers | 16.1; 3.77; 3.65 | 4.99; 3.84; 3.77 |
| Times plain | 0.70; 1.63; 1.23 | –; 0.92; 0.92 |
| Plain servers' p50, up to 64 KiB | 2.56; 0.85; 0.82 | 1.28; 0.83; 0.83 |
| Late reads, of 407,072 | 0; 0; 0 | **286,720**; 0; 0 |
| Refused | 0; 0; 0 | **119,979**; 0; 0 |
| Missed in the warm-up | 0; 2,118; 0 | 73,972; 0; 0 |
| First reads, p99 | 442; 1,212; 369 | –; 7.29; 7.04 |
| Refills a second | 10,637; 10,955; 10,541 | 2,871; 8,969; 9,027 |
| Cores of the grantors | 2.88; 2.88; 2.92 | 1.88; 2.35; 2.25 |
| Cores of the peers | 10.3; 11.1; 10.5 | 5.60; 8.31; 8.07 |
| Cores of the readers | 7.48; 8.07; 7.79 | 4.68; 7.61; 7.29 |

The old build's failures were the check `targets` alone. Its better runs had more time stolen than the new build's quiet ones, which flatters the gain. Its 0.70 only shows that the plain servers were starved.

**The new build's first run collapsed.** The generator was 1.3 s late at p99, and the slowest 1% spent 8.2 s in the reader's queue. The old build never had so much stolen, so we could not tell whether the collapse was new. [The second series](#peak-on-half-the-cores) asks that.

### `speed/new-jobs.toml`

| | fd4c3a65 | dc49cd46 |
|---|---|---|
| Stolen, s | **48**; 0.2; 0.1 | **18**; 0.1; 0.1 |
| Verdict | pass; pass; pass | pass; pass; pass |
| p50 | 14.1; 13.3; 12.8 | 13.6; 13.1; 12.8 |
| p99 | 88.1; 79.9; 77.8 | 77.8; 75.8; 75.8 |
| p99.9 | 125; 117; 106 | 113; 104; 111 |
| Late reads | 0; 0; 0 | 0; 0; 0 |
| First reads, p99 | 125; 92.2; 94.2 | 71.7; 81.9; 86.0 |
| First reads of new jobs, p50 | 56.3; 53.2; 51.2 | 53.2; 51.2; 51.2 |
| First reads of new jobs, p99 | 125; 123; 96.3 | 98.3; 119; 121 |
| From `delegate` to the first read, p99 | | 143; 160; 160 |
| Refills a second | 547; 543; 546 | **631; 639; 623** |
| Cores of the grantors | 1.38; 1.19; 0.92 | 1.40; 1.01; 0.93 |

New jobs gain nothing here. Their p99 was 94 to 98 in all six runs last time, and now both builds have runs near 120. The slowest 1% spent about 20 ms each on dialling and the delegation.

### `speed/short-jobs-on-mirrors.toml`

| | fd4c3a65 | dc49cd46 |
|---|---|---|
| Stolen, s | **76**; 0.1; 0.4 | **80**; 0.5; 0.1 |
| Verdict (it has no target for waits) | pass; pass; pass | pass; pass; pass |
| p50 | 2.37; 0.85; 0.91 | **3.65; 1.44; 1.28** |
| p99 | 30.2; 10.2; 11.3 | 14.8; 4.74; 4.03 |
| p99.9 | 43.0; 15.6; 16.4 | 24.1; 8.70; 7.93 |
| Plain servers' p99 | 3.07; 1.28; 1.34 | 2.88; 1.50; 1.18 |
| Times plain | 9.8; 8.0; 8.4 | 5.1; 3.2; 3.4 |
| The same after the first burst (the aim is 2) | | 4.0; 2.3; 2.6 |
| Late reads | 0; 0; 0 | 0; 0; 0 |
| First reads of new jobs, p50 | 17.4; 7.68; 8.45 | 6.66; 2.75; 2.43 |
| First reads of new jobs, p99 | 33.8; 11.3; 11.5 | 15.1; 4.86; 4.48 |
| From `delegate` to the first read, p99 (the aim is 10) | | 31.2; 11.3; 10.2 |
| Refills a second | 4,451; 4,552; 4,566 | **7,939; 7,232; 6,880** |
| Cores of the grantors | 2.75; 2.65; 2.82 | **3.28; 3.41; 3.11** |
| Cores of the peers | 3.15; 2.42; 2.59 | **4.09; 3.45; 3.10** |

The median is worse in every pair. That is [the price of the shorter tail](hops-of-a-start.md). Both aims are missed. The delegation is the largest stage of the slowest 1%, at 2.7 to 3.0 ms in the quiet runs.

### `faults/leader-and-peer.toml`

| | fd4c3a65 | dc49cd46 |
|---|---|---|
| Stolen, s | **55**; 0.0; 0.1 | **11**; 0.2; 0.2 |
| Verdict | pass; pass; pass | pass; pass; pass |
| p50 | 22.0; 17.4; 16.9 | 18.4; 18.4; 15.9 |
| p99 | 98.3; 50.2; 47.1 | 77.8; **67.6**; 47.1 |
| p99.9 | 156; 94.2; 98.3 | 164; **160**; 92.2 |
| Late reads (123 are allowed) | 28; 0; 0 | 16; 0; 0 |
| First reads, p99 | 59.4; 43.0; 75.8 | 17.9; 15.6; 15.9 |
| Refills, p99 | 84.0; 46.1; 46.1 | 64.5; 56.3; 44.0 |
| Cores of the grantors | 0.85; 0.55; 0.61 | 0.91; 0.65; 0.65 |
| Slowest 1%: units | | 116; 102; 64 |

One quiet run again has a longer tail than any quiet run of 0.7, though no read was late. This time it waited for units, and hardly at other peers. We did not trace it.

## The second series

Each run played these in order. Release 0.7 has no `submit`.

```sh
python3 scripts/bench/tools/node.py DIR --runs 1 --build BINARY mount:16 gateway:16 jobs:32
python3 scripts/bench writes BINARY edit artists --kib 16 --runs 1
taskset -c 0-15 countdown-lab run scenarios/speed/peak.toml --out DIR --control --control-for 5
```

### A render node

| | fd4c3a65 | dc49cd46 |
|---|---|---|
| Stolen, s | 0.2; 0.8; **85** | 0.1; 0.0; **68** |
| Mount, 16 threads: reads a second | 3,384; 9,667; 5,003 | 11,166; 11,038; 3,803 |
| Bytes sent for each wanted | 3.18; 3.17; 3.27 | 2.43; 2.47; 2.57 |
| Gateway, 16 threads: reads a second | 7,393; 7,297; 4,555 | 11,783; 11,544; 5,508 |
| Bytes sent for each wanted | 1.70; 1.67; 1.69 | 1.13; 1.16; 1.15 |
| 32 jobs on one shot: seconds | 3.50; 1.77; 4.26 | 1.33; 1.28; 2.73 |
| Copies of the shot that were sent | 32.1; 32.1; 32.1 | 1.05; 1.05; 1.05 |
| Private MiB of all jobs | 7,859; 7,845; 7,857 | 781; 776; 885 |
| Processor seconds | 73.9; 35.1; 40.1 | 27.3; 25.8; 31.1 |

**The gateway has 1.6 times its rate in 0.7, and misses the goal of 2.** [The 2.1](tools-beside-their-floor.md) was of a trial over loopback, against slower runs of 0.7. The mount has only 1.15 times 0.7's best run, and was slower than 0.7 in the starved pair. The old build's first run also made the inputs, which may have slowed it.

### `submit`

| | dc49cd46 |
|---|---|
| Stolen, s | 0.7; **92**; **99** |
| One file in a copy of 10,000: median of ten | 136; 142; 195 |
| The worst of them | 160; 172; 241 |
| Comparing alone | 57; 67; 107 |
| An empty `get` | 223; 232; 293 |
| `put --replace` | 291; 309; 438 |
| 200 artists at once, s | 0.63; **3.32**; 1.03 |
| Each with a message, s | 0.61; **2.72**; 1.06 |

Before exact bases, the medians were 135 to 194 ms, and the artists took 0.65 s. So the one quiet run shows no cost.

### `peak` on half the cores

`peak` uses 18 to 22 cores, so 16 for the lab and the product together are too few. The lab calls all six runs' timings void.

| | fd4c3a65 | dc49cd46 |
|---|---|---|
| Stolen, s | 0.1; 3.3; **245** | 0.4; **221**; **30** |
| Reads a second, of 58,000 | 62,617; 40,724; 15,568 | 58,181; 18,957; 41,968 |
| p50 | 26.6; 1,245; – | 11.3; –; 1,736 |
| p99 | 1,507; –; – | 63.5; –; – |
| Plain servers' p99 | 3.52; 3.71; 258 | 3.46; 21.0; 4.35 |
| Late reads, of 407,072 | 50,400; 354,514; 346,090 | 0; 215,258; 388,975 |
| Refused | 35; 37,544; 59,099 | 0; 191,670; 10,877 |
| The generator's lateness, p99 | 54; 369; 4,849 | 11; 2,031; 541 |

The old build's first run was working off the backlog of its warm-up.

**Both builds collapse in two runs of three, so the collapse is not new.** The new build held in its one quiet run, and the old one in neither of its two. But [pacing](pacing-a-crowd.md) does not save a machine whose readers and generator are starved too. The slowest 1% then spent 7 to 10 s in the reader's queue. Plain servers carried the same schedule on 16 cores, in the seconds that followed.

## The last pass

a9607423 ran against 62f7646f by the method above, with seed 1532. Each commit used its own lab.

### A starved host

**`peak` was worse in every pair, and collapsed twice.** No run was quiet. The new build had two to three times as much stolen in each pair, which could be the cause or an effect.

| | 62f7646f | a9607423 |
|---|---|---|
| Seconds stolen in both scenarios | 82; 53; 77 | 150; 154; 212 |
| `peak`: verdict | Failed its targets twice; void | Void in all |
| p50 | 2.2; 1.2; 7.4 | 10; collapsed; collapsed |
| p99 | 11; 5.9; 45 | 47; collapsed; collapsed |
| Plain's p99 | 4.1; 3.6; 3.7 | 4.0; 4.2; 3.9 |
| % late or refused | 0 | 0; **99.7; 99.8** |
| Short jobs on mirrors: p50 | 1.4; 3.3; 1.9 | 2.3; 1.5; 2.6 |
| p99 | 5.1; 16; 7.3 | 10; 6.4; 9.7 |
| Times plain after the first burst | 2.1; 6.1; 2.3 | 3.6; 3.3; 3.4 |
| First reads, p99 | 8.1; 11.5; 8.5 | 13.6; 9.5; 11.5 |

Plain servers carried the same schedule after each collapse. The slowest reads spent 7 s in [the reader's queue](a-swamped-reader.md).

Six scenarios across sites showed no clear change from the new ranking of distances: `own_mirrors`, `far_cache`, `cold_caches`, `first_read`, `one_leaf` and `far_leader`. Each build once had a grant's mean over 40 ms before the lead moved (40.6 and 44.1). One later job of the new build took 2.2 round trips, and not 1.2.

### A quiet one

So `peak` was played again on another machine of 32 cores, the new build first, with no plain servers. Its host took under 0.3 s from each run.

| | 62f7646f | a9607423 |
|---|---|---|
| p50 | 0.59; 0.62; 0.64 | 0.57; 0.56; 0.64 |
| p99 | 1.5; 1.9; **8.1** | 1.5; 1.5; 1.8 |
| p99.9 | 3.4; 6.1; 32 | 3.6; 3.5; 6.4 |
| Seconds of processor time | 179; 202; 201 | 171; 169; 188 |

No read was late. The new build asks for no more processor time than the old one.

Then five times each on a fresh machine, again with the new build first:

| | 62f7646f | a9607423 |
|---|---|---|
| Seconds that the cores waited for the host | 0.5; 3.5; 1.0; 1.4; 1.7 | 0.5; 0.3; 5.5; 17.7; 4.8 |
| p50 | 1.05; 1.09; 1.05; 1.09; 1.12 | 1.09; 1.02; 1.09; 1.47; 1.22 |
| p99 (target 5) | 3.1; 4.4; 3.0; 3.3; 3.3 | 3.3; 3.1; 3.3; **7.0**; 3.7 |
| Plain's p99 | 3.7; 4.4; 4.0; 3.8; 3.8 | 3.7; 3.4; 4.5; 4.0; 3.8 |

The medians are equal, and no read was late. So we take the collapses for the starved host's. The two builds were never compared under equal starvation, which would settle it.

### The fault check

[The independent check](../testing/nemesis/README.md) played a9607423 for 60 s in each of seven runs at once, with new seeds (41001 to 41007): `whole`, `all-new`, `everything` with pulses, `credit` with syncs of 5 ms, `on-demand`, `windows` and the studio's. All passed, through 463 faults, and the worst leak was 56.

`liar.patch` still applied, but had not compiled since the ledger's files moved. CI only sees that it applies. With two paths mended, `liar` passed, and four controls each failed the checks that they must: `no-forfeit`, `free-credit`, `no-freeze` and `no-quorum`. The other controls were not played.
