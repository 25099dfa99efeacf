# Performance before one pipeline

**Replaced.** The current figures are in [docs/performance.md](../docs/performance.md). "This release" below is 0.5.

These figures are from one AMD EPYC virtual machine of 32 cores, over loopback, with release builds. They were measured on release 0.4, unless a section names another. [Scale](../docs/scale.md) has the runs on many machines.
**Other work kept the machine busy**, often with two or three times more work than cores, unless a section says that it was idle. So compare the figures within a table, and expect better on a quiet machine.

Times are in ms. A list of figures is one for each run, and a target counts as met only if every run meets it. *Typical* reads are 25% up to 4 KiB, 65% up to 32 KiB, 9% up to 256 KiB, and 1% of 1 MiB.
In the commands, `BIN` is `target/release/countdown`.

## This release beside 0.4

Both took turns, three times each, on an idle machine. The commands are `scripts/time-commands.py BIN everyday --runs 3`, whose figure is the median of three, and `scripts/fault-scenarios.py 1 studio`.

| | Release 0.4 | This release |
|---|---|---|
| The studio's reads at 30,000 a second, p99 | 3.8, 3.7, 3.9 | 3.7, 4.0, 3.8 |
| Its refills, p99 | 2.0, 2.0, 2.1 | 2.0, 2.2, 2.0 |
| Its revocations, p99 | 4.1, 4.6, 5.1 | 4.2, 4.5, 4.1 |
| `grant` | 13, 13, 14 | 18, 19, 18 |
| `revoke --wait` | 13, 12, 14 | 16, 19, 16 |
| A killed grantor is back at work | 119, 102, 118 | 126, 139, 147 |
| `share` of 2,032 files and 319 MiB | 61, 63, 68 | 80, 80, 80 |
| The same again, unchanged | 46, 42, 53 | 61, 56, 54 |
| `mirror add` of them | 1,366; 1,361; 1,569 | 1,369; 1,578; 1,581 |
| `get` of 2,000 files of 32 KiB | 533, 518, 578 | 560, 640, 612 |
| `get` of 32 files of 8 MiB | 348, 323, 382 | 343, 394, 384 |

By the medians, reads and refills cost the same. `share` takes 17 ms longer, a restart 21, `grant` 6, and `get` 10 to 15%.

## Copying a folder

`scripts/time-commands.py BIN copiers` runs the tools in turn, three times, and compares every copy with its source. Cells are the median and the range.

| | 2,000 files of 32 KiB | Again, with nothing new | 32 files of 8 MiB | Again, with nothing new |
|---|---|---|---|---|
| `countdown get --delete` | 1,260 (986 to 1,282) | 544 (369 to 585) | 748 (412 to 898) | 246 (180 to 286) |
| `rsync -a` | 439 (433 to 653) | 184 (172 to 186) | 518 (445 to 561) | 129 (121 to 137) |
| `rsync -a --fsync` | 5,150 (4,156 to 10,200) | 135 (133 to 148) | 782 (678 to 823) | 129 (117 to 144) |
| `rclone sync` | 1,861 (1,549 to 2,320) | 362 (340 to 485) | 764 (566 to 845) | 131 (105 to 132) |
| `cp -r` from `countdown mount` | 3,106 (2,808 to 4,362) | | 1,293 (1,061 to 1,322) | |
| `cp -r` from `rclone mount` | 6,224 (5,910 to 6,572) | | 1,565 (1,246 to 1,664) | |

`get` syncs what it writes, which of the others only `--fsync` does. When it runs again it hashes the whole copy, where the others compare sizes and times.
rsync 3.5 reads from its daemon, with no encryption. rclone 1.73 reads from `rclone serve webdav` over TLS, with its pacing turned off. Countdown first had to `share` both folders, which took 243.

## A read

`countdown-lab run scenarios/studio.toml --control --seed N --out DIR` has 64 jobs make about 29,000 reads a second from 16 servers with full copies. *Plain* is a range server that counts and verifies nothing, under the same load.

| Seed | Reads up to 64 KiB: p50; p99 | Plain: p50; p99 | A new job's first reads, p99 | A revocation, p99 |
|---|---|---|---|---|
| 1 | 0.9; 8.7 | 0.5; 1.4 | 8.7 | 11 |
| 2 | 0.8; 3.8 | 0.5; 6.1 | 8.5 | 5.1 |
| 3 | 1,016; over 2,000 | 1.4; 11 | Over 2,000 | 918 |

In the third run the machine was so short of cores that the load generator itself ran 786 late at p99. The lab calls such a run *void*.

## Reads from one core

`countdown-lab bench serve OPTIONS --server-cores 0 --cores 1-13` runs one peer flat out, on an idle machine. Figures are thousands of counted, verified reads a second.
nginx 1.22 is `scripts/time-nginx.py` with the same options, which runs `proxy_cache` with slices of 64 KiB over TLS.

| Reads | Options | Countdown | nginx |
|---|---|---|---|
| 4 KiB | `--size 4096` | 120, 115, 129 | |
| 64 KiB | `--size 65536` | 14.4, 13.2, 14.7 | |
| Typical | `--typical` | 23, 20, 18 | |
| Typical, at an on-demand mirror that has them | `--typical --depth 1 --cache-mib 2048` | 18.7, 21.2, 18.6 | 9.1, 8.0, 9.3 |
| The same, where it must fetch 95% and nginx all; on a busy machine with ext4 | `--typical --depth 1 --cache-mib 64` | 2.8, 2.4, 2.1 | 0.5, 0.4, 0.1 |

A typical reply is 1.05 times the bytes that were asked for, and a reply to a read of 1 KiB is 2.4 times. The rest is its proof. [The journal](toward-the-roofline.md) has the processor time of a read at each end.

## Tiles of a large file

`scripts/time-readers.py tiles FOLDER BIN` makes random reads of 16 KiB through the mount. The gateway's figures are within 0.1 of these. The target is 5 bytes on the wire for each useful one.

| Reads | The capability's count | Wire bytes for each useful one | Units spent |
|---|---|---|---|
| 1,000 in 1 GiB | A million | 1.1 | 1,001 |
| 16,000 in 1 GiB | A million | 2.4 | 14,674 |
| 10,000 in 512 MiB | `--passes 2`, which is 1,090 | 3.3 | 580 |
| 1,000 in 512 MiB | The same | 28: **missed**, as so small a count pays for few [parts](../docs/mount.md#scattered-reads) | 508 |

## A new version

`scripts/time-versions.py BIN FOLDER --mirror --mount --copy` adds one file to a share of 100,000 small ones, eight times, with everything on tmpfs. The target for each reader is 1,000.

| From the start of `share --path`, until | Range |
|---|---|
| The command ends | 100 to 222 |
| A mount shows the file | 148 to 329 |
| A mirror has it | 177 to 331 |
| `get --watch` has it | 205 to 355 |
| The command ends with `--wait`, which has the mirror look at every file | 636 to 867 |

In `scenarios/faults/living-show.toml`, grantors and peers fail while two versions come each second. The last reader moved to a version after 55 to 61 at the median.
For the slowest version it took 118, 1,695 and 1,803, so the target is **missed** under faults.

## Granting and revoking

`scripts/time-commands.py BIN ledger` times whole commands in three runs, with the grantors' folders on tmpfs.

| Command | Runs |
|---|---|
| `grant` of one capability | 19, 16, 20 |
| `delegate` to 10,000 devices at once, 30 times | 152 to 239 |
| `revoke --wait` of a tree of 110,000 that nobody is reading | 22, 17, 25 |
| `cat` of a small file, beside those 110,000 | 22, 18, 21 |
| `tree` of them | 1,653; 1,648; 1,702 |
| `audit` of them | 1,524; 1,671; 1,734 |

## A farm behind a laptop

20 mounts follow 48 MiB from a laptop, through one mirror at the studio, in network namespaces. The command is `cargo test --test cli time_twenty_nodes -- --ignored --nocapture`, so this is
no release build. Each cell is one run: the seconds until every node has read it all, and how many times the laptop sent it. At 100 Mbit/s, rsync by way of the studio takes 7.3 s. The target is to beat that, and send at most 1.5 times.

| Laptop's link | Nodes | On-demand mirror | Full mirror |
|---|---|---|---|
| 100 Mbit/s | Read in the same order | 5.0; 1.00 | 8.3; 1.67 |
| | Each start at another file | 6.0; 1.00 | 5.2; 1.02 |
| | The same, through six mirrors | 4.7; 1.00 | |
| | In the same order, and the mirror pauses for 300 ms | 5.1; 1.00 | 6.7; 1.42 |
| 20 Mbit/s | Read in the same order | 21.7; 1.00 | 23.4; 1.06 |
| | Each start at another file | 21.5; 1.00 | 21.7; 1.00 |
| | The same, through six mirrors | 22.5; 1.00 | |
| | In the same order, and the mirror pauses for 300 ms | 21.3; 1.00 | 32.5; 1.42 |

No mount failed. On-demand mirrors meet the target. The full mirror **missed** it when its process stalled. Its figures are of release 0.5: readers now wait a second for a full mirror that is fetching, and that was not timed.
[The journal](thin-publishers.md) has quieter and busier runs.

## Behind routers

`scripts/time-relays.py target/release uplink roaming` uses nftables routers in namespaces, with 40 ms between any two sites.

| Figure | Runs | Target |
|---|---|---|
| A `get` of 96 MiB from a laptop, in Mbit/s of its 50 | 44.8, 45.0, 45.1 | 45: **missed** in one |
| The same through a relay | 44.8, 45.1, 44.9 | 45: **missed** in two |
| Seconds until the next read, after the laptop changes network | 2.2, 1.6, 2.4, 1.5, 2.5 | 0.8: **missed** |
| The same, after its router silently changes address | 1.5, 2.0, 1.7, 2.1, 1.5 | 10: met |

## While machines fail

`countdown-lab run scenarios/faults/NAME.toml --seed N --out DIR` plays a few thousand reads a second, here with seeds 1 to 3. A *stall* is the longest wait of a read that had a good copy and a majority of
the grantors in reach. *Late* is the percentage of such reads that took 200 or more, or were refused. The targets are 0.1% late, and for the first five rows a stall of 250.

| Fault | `NAME` | Stall | Late | Targets |
|---|---|---|---|---|
| Each grantor in turn is killed | `grantor-killed` | 29, 34, 17 | None | Met |
| It is frozen | `grantor-paused` | 99, 64, 77 | None | Met |
| It is cut off | `grantor-isolated` | 75, 30, 101 | None | Met |
| Two grantors are away, and return | `majority-returns` | 117, 254, 149 | 0, 0.06, 0 | Stall **missed** in one |
| All grantors restart | `all-grantors-restart` | 328, 327, 261 | 0.37, 0.69, 0 | **Missed** |
| 30% of the peers are frozen, and then the leader is killed too | `peers-paused` | 109, 166, 127 | None | Met |
| The same, but they are cut off from the grantors | `peers-cut-off` | 242, 336, 185 | 0.04, 0.20, 0 | **Missed** in one, which was void |
| The leader and a peer crash together, with syncs of 10 ms | `leader-and-peer` | 540, 245, 289 | 0.98, 0.01, 0.10 | **Missed** in one |
| Grantors and peers fail while versions are published | `living-show` | 196, 120, 204 | 0, 0, 0.005 | Met |

## Measured only before release 0.4

The group's peak of refills, reads from a cold disk, shares of a million files, slow disks at the grantors, home links, and a relay's capacity were last timed in release 0.3 or earlier.
[The journal](performance-before-on-demand.md) has those figures and their commands.
