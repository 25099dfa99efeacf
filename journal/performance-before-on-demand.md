# Performance before on-demand mirrors

**Replaced.** The current figures are in [docs/performance.md](../docs/performance.md).

This was the performance page of release 727ece5, so "the last release" is 097e837. Units did not yet rest at a peer, and the link to the leader, the choice of a peer and the proofs have changed since.
Most rows have not been measured again. The scenario files that it names are at `727ece5`.

The figures are from release builds on AMD EPYC virtual machines with shared hosts. Waits are in ms. Every run is shown, and a target counts as met only
if every run meets it. *Plain* is a range server that counts and verifies nothing, under the same load. *r* is the round trip to the leader, and *f* a grantor's durable
write, both measured in the run. [Lab](../testing/docs/lab.md) describes the loads and what each run checks.

| Name | Command |
|---|---|
| `run NAME` | `countdown-lab run scenarios/NAME.toml --out DIR` |
| `bursts MS` | `run speed/bursts` with `--size full --control --fsync-ms MS`: 22,000 reads a second that keep changing among 45 peers, with MS added to each sync |
| `model W` | `scripts/many-hosts.py scenarios/machines/group-sixth.toml --packets 75000 --weight W --seed 4242 --fsync-ms 2 --lead 10 --out DIR`: 197,000 reads a second, with a limit on each grantor's and merger's packets. W = 6 stands for the full load of 1.2 M |
| `serve BYTES` | `countdown-lab bench serve --size BYTES --server-cores 0 --cores 1-13 --seconds 2` |
| `script NAME` | `"$(scripts/python-env)/python" scripts/NAME.py target/release/countdown` |

Rows marked ¹ are from [20 machines](../testing/docs/lab.md#many-machines), with four cores for each grantor and two for the others. The rest are from one machine of 32 cores. It
was idle, except in rows marked ², where other work makes the figures uncertain by about a third. On it `bursts` was cut to 8 or 10 s. Some hosts are twice as fast as these.

## Refills, with mergers

The host often kept this machine's cores waiting, and the p99 follows that. A *void* run missed its targets, but the load generator
or the plain server did not keep up either. *Late* is over 200. *Vouchers* is the release that had them, timed in turn with this one.

| Command | Figure | Runs | Beside it | Target |
|---|---|---|---|---|
| `model 6` | Reads missed | 0, 0, 0 | The last release missed 85 to 89% | None: met |
| | Read p50; p99 | 4.9, 3.0, 1.6; 26, 20, 13 | Refill p99 15, 12, 9.5. The generator's lateness at p99 3.7, 2.9, 1.7 | p99 of 7: **missed** |
| | The same without `--fsync-ms` | 1.9, 3.7, 1.3; 15, 24, 11 | Vouchers 0.7, 0.7, 0.7; 22, 14, 14 | Ahead: **missed** |
| `model 6` with `hopping-sixth.toml` | Reads missed; p99 | 0, 0, 0; 16, 36, 16 | | None: met. 7: **missed** |
| `model 12` | Reads missed; p99 | 0, 0, 0; 17, 40, 15 | | None: met. 25: **missed** in one |
| `model 6`, all mergers killed in the surge | Reads missed; p99 | 0, 0, 0; 74, 107, 44 | At most 0.04% late | None: met. 100: **missed** in one |
| `model 6`, the leader paused for 2 s in the surge | Reads late | 2.4, 4.5, 7.5% | None missed; p99 328, 426, 541 | 0.1%: **missed** |
| `refill` | M refills a second | 0.92, 0.94, 1.02 | The last release 0.75, 0.87, 0.75. Vouchers 1.65, 1.64, 1.71 | 3: **missed** |
| `refill --rate 100000` | p99 | 11, 11, 13 | The last release 15, 19, 17. Vouchers 12, 13, 12 | 5: **missed** |
| `refill --rate 100000 --surge` (one run) | Share of the peak served, when three times as much is asked for | 95% | No election | 80%, and none: met |
| | Slowest of five revocations | 59 | | 100: met |
| | Refill p99 2 s later | 11 | Before the surge 21 | As before: met |
| `bursts 1`, without `--control` | Read p50; p99 | 1.1, 1.1, 1.1; 2.6, 2.7, 2.5 | The last release 0.9, 0.9, 1.0; 2.2, 2.2, 2.2 | No worse: **missed** |
| The same with `job_s = 4` | A new job's first reads, p50; p99 | 7.8, 7.0, 7.0; 15, 9.0, 9.7 | | 5: **missed** |

[The journal](timing-mergers.md) has these runs in full. On machines with no noise, mergers alone [would leave](forecast.md#the-floor) a p99 of about 7.
[Dispensers](dispensers.md) reached 4 to 7 in a smaller model, but a pause of one cost units, so they are not in the product.

## Following ²

| Command | Figure | Runs | Beside it | Target |
|---|---|---|---|---|
| `cargo run --release -p countdown-client --example time-following HOME 10000 20` | From a publication until each of 10,000 links has it: median; longest | 97; 178 (one run) | With one link 59; 99 | 1,000: met |
| `run faults/living-show` | Longest stall of a read, with two versions a second and four faults | 121, 86, 88 | No read late or refused | |
| | Until the last reader has moved on, for the slowest version | 103, 98, 139 | Up to 5,000 if its grantor falls silent | 1,000: met |

## Behind routers

`scripts/time-relays.py target/release SUITE` uses nftables routers in namespaces, with 40 ms between any two sites. `core` and `crowd` are on loopback.
The machine was shared, and the build had no link-time optimisation.

| Suite | Figure | Runs | Target |
|---|---|---|---|
| `pairs` | Direct, of 100 dials: two homes; one with UDP blocked; both answering unasked packets; the studio and a symmetric router | 100; 100; 100; 100 | 99: met |
| | Two homes: first byte, from the start of a process that knows its route | Median 287, 246 to 303 | 300: **missed** by the slowest |
| | The first direct byte | Median 328, 246 to 344 | 500: met |
| | A home and a symmetric router, always relayed: first byte | Median 290, 287 to 301 | 300: **missed** by the slowest |
| `uplink` | A whole `get` of 96 MiB, as a share of 50 Mbit/s: direct; relayed | 89, 88, 89%; 88, 89, 89% | 90%: **missed** |
| `core` | MB/s through a relay on one core | 1,393; 1,842; 2,349 | 900: met |
| `idle` | B/s of an idle `serve`, both ways: with its relay; with the grantors | 28; 107 (one run) | 30: **missed** in all |
| `crowd` | KiB for each idle device's line and link to the group, without kernel memory | 42 (one run) | 50: met |
| | MiB of four relays' processes with 30,000 devices, likewise | 517 (one run) | 1,024: met |
| | Seconds until all are back, after a relay is killed; paused | 0.5; 9.4 (one run) | 10: met |
| `roaming` | Seconds until a read, after a change of network | 2.0, 2.3, 2.3, 2.3, 1.8 | 0.8: **missed** |
| | After a router silently changes its address | 5.5, 1.8, 1.9, 1.8, 1.6 | 10: met |

## While machines fail

No second is excused. *Late* is the percentage of entitled reads that took 200 or more, or were refused, with a majority and a good mirror in reach. Its target is 0.1.
Three figures are seeds 1 to 3. Rows marked ⁴ ran alone on a machine of two cores. `twenty` is `machines/twenty.toml` on 20 machines with real partitions and power cuts:
200 peers, 19,000 reads a second, and grantors of two cores that were four fifths busy before any fault.

| Run | Late | Figure | Runs | Target |
|---|---|---|---|---|
| `faults/grantor-killed` ⁴ | None | Longest stall | 42, 23, 63 | 250: met |
| `faults/grantor-paused` ⁴ | None | | 114, 83, 97 | Met |
| `faults/grantor-isolated` ⁴ | None | | 60, 24, 59 | Met |
| `faults/grantor-cannot-hear` ⁴ | None | | 162, 125, 165 | Met |
| `faults/grantor-cannot-send` ⁴ | None | | 88, 82, 85 | Met |
| `faults/two-leaders` ⁴ | None | | 178, 111, 103 | Met |
| `faults/majority-returns` ² | None | | 176, 189, 186 | Met |
| `faults/all-grantors-restart` ² | None | | 213, 238, 244 | Met |
| `twenty`, one grantor at a time | 0.10, 0.19, 0.39 | | 396, 412, 779 | **Missed** |
| `twenty`, the same and then two outages of all | 2.1, 2.1, 2.8 | | 1,838; 1,830; 1,989 | **Missed** |
| `faults/peers-paused` ² | None | Read p99 | 76, 76, 76 | 100: met |
| `faults/peers-cut-off` ² | None | | 59, 49, 54 | Met |
| `faults/peers-deaf` ² | 0, 0, 0.03 | | 48, 49, 51 | Met |
| `faults/peers-mute` ² | 0.03, 0.03, 0.004 | | 54, 48, 49 | Met |
| Those four with `--size full` and 200 peers, one run each ² | 0.007, 0.14, 0.05, 0.02 | | 86, 125, 96, 52 | **Missed** when cut off |
| `twenty`, 30% of the peers away in each of those ways | 0.08, 0.009, 0.02 | | 84, 60, 65 | Met |
| `hopping` ² | 0.06, 0.07, 0.08 | Refill p99 | 30, 29, 42 | 200: met |
| `hostile` ², one run | None | | 27 | Met |
| `faults/leader-and-peer` ², with syncs of 10 | 0.53, 0.08, 0.07 | | 121, 92, 88 | Late: **missed** in one |
| The same with `--fsync-ms 20` ² | 0.54, 0.27, 0.27 | | 113, 88, 109 | Late: **missed** |
| `laptops --control` ⁴, on home links | 8.8, 8.3, 10 of those that plain delivered in time | | 152, 160, 225 | **Missed** in one. Late: **missed** |
| `fan-out` ², two void runs | 1.7, 4.4 | | 352, 516 | **Missed** |
| `deep-tree` ², five void runs | 25, 25, 9.4, 22, 17 | | 2,425; 2,687; 836; 1,737; 1,540 | **Missed** |

These are the latest runs of each. The two outages of a majority have no margin: on two cores, which the lab overran, they had 1 to 7% late, and one earlier
run of `all-grantors-restart` on 32 had 0.14% and a stall of 261. Runs of `peers-*` that overran their machine were void, with up to 10% late.

A whole window on silent peers is rare. It refused no read of 12 M in `twenty`, 10 of 1.2 M in `hopping`, and 7 of 78,000 in `laptops`.

The large misses follow an outage of seconds, while the reads that waited pass through each window. On 20 small machines, agents at 550 reads a second took up to 2 s to catch up.
With 4 to 12 mirrors for each file, on one busy machine, they took 6 s. The journal has [those](faults-on-twenty-machines.md),
[home links](elections-at-a-distance.md) and [slow disks](a-leader-and-a-peer.md).

## Measured before mergers

| Command | Figure | Runs | Beside it | Target |
|---|---|---|---|---|
| `bursts 0` ¹ | Read p50 | 3.6, 3.4, 3.7 | Plain 1.9, 2.0, 2.0 | Twice plain: met |
| | Read p99 | 8.5, 7.2, 7.6 | Plain 3.8, 7.2, 4.2 | 1.5 times plain: **missed** in two |
| | Logged refill p50 | 5.3, 5.8, 5.3 | r 1.7, f 0.5 | 2r + 2f + 0.5: **missed** by up to 1 |
| `bursts 2` ¹ | Read p50 | 3.4, 4.0, 3.7 | Plain 1.9, 1.9, 2.0 | Twice plain: **missed** in one |
| | Read p99 | 7.0, 13.1, 8.1 | Plain 4.1, 4.9, 4.4 | 1.5 times plain: **missed** |
| | Logged refill p50 | 9.0, 10.5, 9.5 | r 1.7 to 2.1, f 3.1 | 2r + 2f + 0.5: met |
| `bursts 5` ¹ | Read p50 | 3.6, 3.6, 4.4 | Plain 1.9, 1.9, 2.1 | Twice plain: **missed** in one |
| | Read p99 | 9.2, 7.8, 12.3 | Plain 3.9, 4.2, 4.6 | 1.5 times plain: **missed** |
| | Logged refill p50 | 16.9, 15.6, 18.9 | r 1.6 to 2.2, f 6.3 | 2r + 2f + 0.5: **missed** in one |
| `bursts 20` | Read p50; p99 | 1.1, 1.3, 1.1; 37, 37, 36 | | |
| | Logged refill p50; p99 | 46, 46, 44; 84, 80, 84 | f 21.5 | 44; 67: **missed** |
| `bursts 50` ², with 8 agents and 16 peers | Refill p99; reads over 200 | 168; 0.17% (one run) | f 51. At full size the p99 was 3,080 before [the disks rested](stalls-that-were-left.md), and has not been timed since | 200: met. 0.1%: **missed** |
| `run speed/disk-stalls --size full` | Read p99, while one grantor's disk stalls for a second at a time | 2.4, 2.6, 2.6 | Longest wait 48, 50, 47; without the stalls 51, 48, 45 | No read waits 20 more: met |
| `run refill-storm` | Read p99 in the second when 5,000 holders start | 1,638 (one run) | | 200: **missed** |
| `serve 4096` | Thousands of reads a second | 90, 94, 111 | | |
| `serve 65536` | | 14.4, 15.3, 14.9 | | |
| `serve 1048576` | | 1.17, 1.20, 1.25 | | |
| `serve 4096 --cold` ² | The same, from files that are not cached | 9.1, 10.5, 10.4 | nginx ³ 7.1, 6.5, 11.8 | Ahead of nginx: **missed** in one |
| `serve 65536 --cold` ² | | 4.1, 6.6, 5.7 | 4.2, 4.5, 3.9 | **Missed** in one |
| `serve 1048576 --cold` ² | | 0.65, 0.58, 0.61 | 0.47, 0.55, 0.45 | Met |
| `script time-commands`, suite `small` ² | `get` of 2,000 files of 32 KiB | 854, 889, 525 | curl 1,273; 1,677; 996 | curl's time: met |
| `script time-first-reads` ² | A small file at a new peer: the gateway's wait beyond the library's | 0.4, 0.4, 0.5 | The library 2.3, 2.2, 2.4 | 1: met |
| | Python's | 0.8, 0.8, 0.8 | | Met |
| | The mount's, in a folder that it has not seen | 1.3, 1.3, 1.3 | In a listed folder 0.9, 0.8, 0.9 | **Missed** |
| `countdown share --path` ² | One new file in a share of 1 M files in 1,000 folders: the whole command | 48 to 58 in ten runs; up to 115 on a busier machine | The whole folder again: 1,778 | 100: **missed** in one of twenty |
| | KB that it adds to the library | 25 | At a mirror of one folder 38 | 100: met |
| `countdown share --watch` ² | From closing a file to its version, with 100 for it to settle | 137, 129, 128, 129, 129 | | 100 more: met |
| `scripts/time-versions.py --mount` ² | In a share of 1 M files, from the start of `share --path` until a mount reads the new file | 98 to 219 in eight runs | The command itself 36 to 149, on a busy disk | 1,000: met |
| The same with `--mirror --copy` ², 300,000 files, homes in memory | Until `get --watch` has it | 71 to 145 | | 1,000: met |
| | Until the mirror's tree has it | 116 to 141, and 394 for the first | `share --wait`, which looks at every file: 1,190 to 1,409 | |
| `measure serve`, an example of `crates/content` | MiB that serving all of 1 M files takes | 191 (one run) | The last release 188 | No more: **missed** |

³ The better of nginx 1.22 with and without threads, on the same core: `scripts/time-nginx.py`.

The journal explains these misses. A read at a new peer takes [two round trips](timing-advances.md) where the plain server's takes one.
The mount [looks a folder up first](small-files.md).

Sharing, large downloads, listings, the library's calls, and cached reads against nginx were last timed before advances.
[Those figures](performance-before-advances.md) have their commands. [Scale](scale-before-on-demand.md) has the runs on more machines.
