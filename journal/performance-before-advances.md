# Performance before advances

**Replaced.** The current figures are in [docs/performance.md](../docs/performance.md).

This was the performance page of release 8d05549.

All figures are from `cargo build --release` at `238ee08`, over loopback, on 32-core AMD EPYC virtual machines with shared hosts. For many
machines, see [Scale](scale-before-advances.md). The hosts are of two kinds, about twofold apart, and several verdicts depend on the kind:

| Kind | `CPU family` in `lscpu` | AVX-512 |
|---|---|---|
| Fast | 26 | Yes |
| Slow | 25 | No |

Every run is shown, in order, and an empty cell was not measured. Waits are in ms. A target counts as met only if every run meets it.
[Lab](../testing/docs/lab.md) describes the loads and what each run checks.

## Reads from one server

```sh
countdown-lab bench serve --size BYTES --server-cores 0 --cores 1-13 --seconds 4
countdown-lab bench serve --size 4096 --server-cores 0-3 --cores 4-23 --seconds 4
```

Straight after each run, nginx 1.31 served random ranges of that size from the same core, over TLS 1.3 with signed URLs, which count and verify
nothing. It had the same 256 connections and 512 cached files of 2 MiB. Its figure is the better of wrk and h2load.

| Size | Host | Reads a second | nginx | Ratio | Target |
|---|---|---|---|---|---|
| 4 KiB | Fast | 253,155; 270,811; 223,975 | 115,576; 116,968; 116,773 | 2.19, 2.32, 1.92 | 2: **missed** in one |
| | Slow | 111,620; 121,372; 113,418 | 59,099; 52,929; 46,751 | 1.89, 2.29, 2.43 | 2: **missed** in one |
| 64 KiB | Fast | 38,946; 39,213; 42,457 | 26,372; 25,866; 25,460 | 1.48, 1.52, 1.67 | 1.5: **missed** in one |
| | Slow | 16,797; 16,248; 14,595 | 11,066; 12,036; 10,602 | 1.52, 1.35, 1.38 | 1.5: **missed** in two |
| 1 MiB | Fast | 3,354; 3,497; 3,214 | 1,720; 1,852; 1,720 | 1.95, 1.89, 1.87 | 1.5: met |
| | Slow | 1,225; 1,234; 1,299 | 794; 771; 818 | 1.54, 1.60, 1.59 | 1.5: met |
| 4 KiB on four cores, over one core | Fast | 915,510; 939,318; 935,306 | | 3.62, 3.47, 4.18 | 3.5: **missed** in one |
| | Slow | 374,920; 439,954; 439,758 | | 3.36, 3.62, 3.88 | 3.5: **missed** in one |

By medians, only 64 KiB on the slow kind misses, but the margins are thin. [The journal](serving-speed.md) has the profiles, what was
tried, and other runs whose medians also miss: 4 KiB on the slow kind, and 64 KiB and four cores on the fast.

## The gain over the baseline

`c4b587a` is the first commit with the main job end to end. It took turns with `238ee08` for three runs of the commands on this page.
These are ratios of the medians; [the journal](baseline.md) has the baseline's runs.

| Host | 4 KiB | 64 KiB | 1 MiB | 4 KiB on four cores | Refills at peak |
|---|---|---|---|---|---|
| Fast | 3.48 | 1.75 | 1.51 | 3.81 | 1.08, within the noise |
| Slow | 2.53 | 1.72 | 1.49 | 2.92 | **0.74: a loss** ([profile](grantor-speed.md#the-peak-is-below-the-baselines)) |

## The wait of a read

```sh
countdown-lab run scenarios/speed/NAME.toml --out DIR
```

`peak` and the four faults offer 58,000 reads a second to 200 peers, in an open loop of bursts with Zipf traffic. That is about half of what the
slow kind carries. No entitled read was refused, except in the overloads of the last two rows.

| Scenario | Figure | Fast | Slow | Target |
|---|---|---|---|---|
| `peak`, reads up to 64 KiB | p99 | 0.8, 0.9, 0.9 | 8.4, 5.1, 5.1 | 5: **missed** on the slow kind ¹ |
| | p99.9 | 1.7, 1.8, 1.8 | 14.6, 9.2, 9.0 | 20: met |
| The same with 232 agents, 128,000 reads a second: half of what the fast kind carries | p99 | 1.5, 1.4, 1.2 | | 5: met |
| | p99.9 | 2.7, 2.6, 2.2 | | 20: met |
| `leader-killed` | Longest wait | 37, 37, 27 | | 150: met |
| `leader-paused` | Longest wait | 82, 76, 92 | 106, 92, 88 | 150: met |
| `peer-killed` | Longest wait | 13, 13, 17 | | 100: met |
| `peer-paused` | Longest wait | 66, 66, 68 | 836, 80, 80 | 100: **missed** once on the slow kind ² |
| `revoked`: 41 leaves at 800 reads a second | Most further reads by one leaf | 0, 0, 4 | | 4: met |
| `far`: six agents, 40 ms from the grantors | Reads a second, of 4,800 offered | 4,812; 4,809; 4,822 | | 800 each: met |
| | p99 | 104, 106, 111 | | |
| `capacity`: 173,000 reads a second offered | Thousands served | All, in three runs | 63, 120, 126 | |
| The same with 624 agents; with 936 | Thousands served | 256; 191 (one run each) | | |

¹ The scenario then exits 1. See the journal on [the grantors' commit time](grantor-speed.md#the-misses) and
[short reads behind long ones](short-behind-long.md).

² The slow host withheld processors during these runs, and four to seven times as long in the first round as in the other two. That wait was not
profiled. [A busy machine makes a reader more patient](leaving-a-peer.md).

Past capacity, reads fail and the served rate falls. The load generator shares the machine, and ran 0.9 to 2.5 s late in those runs.

## The grantors

```sh
countdown-lab bench refill --grantor-cores 0-5 --cores 6-21 OPTIONS
```

Three grantors have two cores each, and all refills draw on one pooled capability. Straight after each run at peak, three members of etcd 3.4
with default settings had the same cores and disk, and 16 clients sent them transactions of 128 puts.

| Options | Figure | Fast | Slow | Target |
|---|---|---|---|---|
| `--seconds 3` | M refills a second | 3.57, 3.77, 2.92 | 1.34, 1.44, 1.49 | |
| | etcd's puts a second, thousands | 179, 169, 139 | 80, 74, 72 | |
| | Ratio | 20, 22, 21 | 17, 20, 21 | 8: met |
| | p99 | 12.3, 12.0, 13.8 | 28.3, 25.5, 23.5 | 20: **missed** on the slow kind ³ |
| `--seconds 3 --rate 100000`, the storm | p99 | 2.4, 2.7, 3.0 | 11.9, 13.7, 12.0 | 5: **missed** on the slow kind ⁴ |
| `--seconds 3 --leaves 100000` | M refills a second | 2.15, 2.10, 2.10 | 1.43, 1.18, 1.24 | |
| The same with `--rate 9000000 --in-flight 16` | M refills a second | 2.15, 2.04, 2.09 | 1.13, 1.10, 1.18 | Keeps its rate: met on the fast kind, at 97 to 100%; **missed** on the slow, at 79 to 95% ³ |
| | Most MiB in a grantor | 276, 274, 273 | 259, 262, 258 | Bounded: met |
| Both of those loads | Runs with a needless election | 0 of 6 | 1 of 6 | None: **missed** on the slow kind ³ |
| `--seconds 2 --fault kill` | Longest wait | 65, 62, 60 | 109, 71, 92 | 150: met |
| `--seconds 2 --fault pause` | Longest wait | 88, 84, 76 | 94, 96, 91 | 150: met |
| `--seconds 4 --rate 100000 --revocations 40` | Revoking 10,000: median | 6.6, 6.1, 4.9 | 14.3, 15.4, 13.4 | |
| | p99, the worst of the 40 | 10.1, 10.7, 9.6 | 33.5, 31.7, 23.6 | 10: **missed** ⁴ |
| `--seconds 14 --rate 100000 --capabilities 1000000 --fault restart` | Most MiB, which is in the restart | 806, 807, 806 | 799, 799, 799 | 1,024: met |
| | Restart, s | 1.3, 1.3, 1.3 | 3.5, 1.9, 1.7 | 5: met |
| | Longest wait, with a snapshot in the run | 19, 14, 14 | 37, 42, 35 | A snapshot adds under 20: met on the fast kind, **not shown** on the slow ⁵ |
| `--seconds 3 --rate 100000 --routes 2000 --crowd-cores 22-31` | Routes a second | 7,134; 7,907; 7,952 | | |
| | Refill p99 meanwhile | 8.2, 7.9, 8.7 | | |
| `--seconds 14 --rate 20000 --crowd 30000 --crowd-cores 10-31`, with `--cores 6-9` | 30,000 devices join, s | 2.5, 2.3, 2.9 | | |
| | They reconnect, s | 3.0, 3.2, 3.1 | | |
| | Refill p99 meanwhile | 34, 36, 34 | | 200: met |

³ [One thread applies every entry](grantor-speed.md#the-peak-is-below-the-baselines), and is the likely limit. The rows after the storm are from a second
slow machine, whose peak was 1.78, 1.22 and 1.38 M. Grantors 40 ms apart hold no needless elections when idle, but
[**miss** the 150 ms when the leader falls silent](failover.md).

⁴ The journal has the profiles of [the storm and the revocation](grantor-speed.md#the-misses), and what
[a snapshot adds to a revocation](grantor-speed.md#the-targets-again-on-two-machines). Each of the runs with revocations had a snapshot.

⁵ The same load with no snapshot was not timed there. With a million lines held as well, [one earlier run waited 278](grantor-speed.md#the-targets-again-on-two-machines).

## Commands and tools

```sh
"$(scripts/python-env)/python" scripts/time-commands.py target/release/countdown SUITE
```

These are from the fast kind, in ms for whole commands. Every answer is checked. Each run has a new cluster, and its inputs are in the page cache.

| Suite | Figure | Runs | Target |
|---|---|---|---|
| `share` | `share` of 4 GiB | 59, 61, 61 | 0.8 of `b3sum`'s speed: met, at 1.7 to 1.9 |
| | `b3sum` 1.2 | 109, 101, 102 | |
| | An idle peer's MiB | 14, 14, 14 | 20: met |
| `million` | `share` of 1 M files | 4,332; 4,467; 4,112 | |
| | Again, unchanged | 1,875; 1,785; 1,532 | |
| | First read | 11, 11, 10 | 50: met |
| | The peer's MiB | 96, 96, 97 | 500: met |
| `sparse` | `share` of a sparse file of 100 GB | 29,312; 2,168; 2,739 | |
| | First read | 30, 32, 27 | 50: met |
| | The peer's MiB | 21, 21, 21 | 500: met |

The suites `transfer` and `tools` read from one peer. `get` and curl write to disk, and only `get` syncs. The gateway is read with curl.

| Input | curl from nginx over TLS | `get` or `ls` | Gateway | Mount | Python |
|---|---|---|---|---|---|
| One file of 4 KiB | 18, 11, 11 | 15, 15, 14 | 10, 10, 10 | 4, 4, 4 | 14, 13, 12 |
| 2,000 files of 32 KiB | 366, 387, 414 | 719, 816, 575 | 690, 582, 578 | 638, 677, 674 | 608, 605, 602 |
| 100 files of 8 MiB | 1,019; 944; 925 | 502, 460, 483 | 995; 941; 1,070 | 592, 530, 605 | 940; 1,007; 1,053 |
| One file of 2 GiB | 4,240; 2,332; 2,496 | 1,019; 1,033; 1,023 | 1,778; 1,865; 1,631 | 1,114; 1,354; 1,237 | 1,122; 1,162; 1,140 |
| Listing 100,000 files | | 116, 113, 112 | 120, 120, 151 | 503, 702, 557 | 258, 251, 223 |

`get` meets its target, curl's speed on a large file, in under half of curl's time. On 2,000 small files it **misses** curl's speed, and takes 1.4 to 2.1
times as long. [The journal](timing-every-command.md) has that profile, and runs on another machine where the large file took 0.66 to 1.30 of curl's time.

| Suite `archive` | `get` | Mount, one reader | Mount, eight readers |
|---|---|---|---|
| Copying 10,000 files of 300 bytes in one folder | 4,081; 3,488; 3,182 | 2,308; 2,440; 2,371 | 757, 904, 860 |
| Copying 9,000 small files in 4,086 folders | 1,415; 1,248; 1,174 | 6,831; 6,346; 6,442 | 4,027; 3,591; 3,486 |

The suite `library` times every call of the [Rust library](../docs/library.md). It runs the example `time-calls`, by `python3 scripts/bench commands target/release/countdown library`. These are the main ones:

| Call | Runs |
|---|---|
| `open`, and a first answer | 2.7, 2.8, 2.7 |
| The first `read`; the second | 5.5, 5.2, 4.8; 1.0, 0.9, 0.9 |
| 5,000 ranges of 5,000 bytes, one at a time; 32 at a time | 785, 773, 706; 108, 110, 101 |
| A file of 700 MB: `stream`; `download` | 310, 299, 276; 248, 215, 218 |
| The same in one `read` | 3,015; 1,396; 944 |
| `list` of 70,000 files | 52, 50, 60 |
| `grant`; `delegate` to one holder | 0.7, 0.8, 0.7; 0.7, 0.6, 0.6 |
| With 60,000 delegated: `revoke`; `tree` | 7.1, 6.9, 6.8; 301, 336, 285 |

## How each promise was checked then

Scenario checks judge what clients sent and got back. The figures are from 14 runs of seven [scenarios](../testing/docs/scenarios.md):
`scripts/fault-scenarios.py SEED` with seeds 1 and 4, at eb2686a, on one virtual machine with 32 AMD EPYC cores, two of them busy with other work. All 14 pass.
All seven also pass on seeds 1 and 2 [at 76d0546](pacing-check.md), the present code, on a noisy host. The table names that commit where it did worse.
But `refill_wait` leaves out far peers and the seconds around faults, and **with those, home links miss promise 4's 200 ms**. [Scale](scale-before-advances.md) has the runs on many
machines. The [simulation](../testing/docs/simulation.md) checks all five promises at every step. [The audit](second-audit.md) has each
run, and what a pass does not show.

| Promise | Scenario checks | Tests | Figure |
|---|---|---|---|
| 1. Never undone | `revocation_stays`, `revoke_acks` | `tests/cli/faults.rs`, `crates/storage/tests/store.rs` | None of 208 revocations was undone |
| 1. Across old and empty disks | The same, in `laptops.toml` and `hopping.toml` | `crates/grantor/tests/group/{recovery,replaced}.rs`, `tests/cli/faults.rs`, the recovery [model](../testing/docs/verification.md) | None undone, with four disks old and two empty |
| 2. At most 64 more, and no more than the receipt says | `leak_bound` | `crates/budget/tests/stories`, `crates/ledger/tests/ledger/histories.rs`, the refill model | At most 24, over 20,223 revoked leaves (32 at 76d0546); 63 in the simulation |
| 3. Never over the count, and no reuse after a crash | `count_bound`, `no_reuse`, `not_stranded` | `tests/cli/capabilities.rs`, `crates/ledger/tests/ledger/{histories,runs}.rs`, the refill model | None of 31,128 counts was passed, and 76 were met exactly. Faults cost 1,910 units |
| 4. Refused without a majority | `refuse_without_majority` | `tests/cli/faults.rs`, `crates/grantor/tests/group/serving.rs` | 1.2 million reads refused, none unanswered, and at most 46 served to a leaf |
| 4. Refills within 200 ms at p99 | `refill_wait`, `entitled_served` | `crates/grantor/tests/group/paused.rs` | 3.0 to 5.5 ms on one network (up to 18 at 76d0546), and 12 and 22 in the storms (36 at 76d0546, with a late generator). On home links 121 and 129, but **missed** counting the seconds around faults (352 and 287; 401 at 76d0546), and at peers 140 ms away (1,868 and 2,425; 3,080 at 76d0546). For many machines, see [Scale](scale-before-advances.md) |
| 5. Every byte matches | `bytes_match` | `crates/content/tests/content/{reads,damage}.rs`, `tests/cli/mirrors.rs`, the proofs' fuzz targets | No wrong byte in 9.3 million ranges, though 21,485 reads asked a rotten or lying peer |
| Only the holder, within its paths and its limit on leaves | `scope_holds` | `tests/cli/capabilities.rs`, `crates/ledger/tests/ledger/capabilities.rs` | None of 2,140 reads out of scope was served |
| No clock takes part | None: the lab does not jump clocks | The simulation's clock jumps; the refill model's timers, which fire at any moment | 12,000 simulated seeds with 1,103,790 faults, 55,482 of them clock jumps: no failure |
