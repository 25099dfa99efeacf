# The tools, timed again for 0.8

The manual's tables of tools were from release 0.6. They were timed again at 935cd22c, on a virtual machine with 32 cores, in five parts of six cores side by side. The build had no LTO.

These are **not alternate runs**, so only large differences mean anything. Each of the three runs started its own servers, and only the first followed an untimed run. The host took 19 s of processor time from the second, and under 1 s from the others.

| Row | 0.6, median | Now, each run |
|---|---|---|
| The gateway, 10,000 small files on loopback, s | 2.7 | **7.7, 14.1, 10.9** |
| The same from Python | 3.2 | 4.1, 5.0, 4.2 |
| The same through a mount | 1.2 | 1.8, 2.3, 2.0 |
| The same from nginx | 2.5 | 2.8, 2.8, 2.7 |
| A mount, one file of 2 GiB, MB/s | 1,353 | **940, 622, 717** |
| The same from Python | 1,210 | 955, 615, 889 |
| The same from nginx | 872 | 819, 494, 564 |
| The gateway, files of mixed sizes, MB/s | 396 | 384, 235, 266 |
| A mount, the same | 300 | 408, 484, 502 |
| From `delegate` to a first file at 40 ms, by `cat`, ms | 400 | **443, 500, 501** |
| The same by `get` | 445 | 494, 504, 500 |

None of these was traced. The gateway's small files seem to date from 0.7: on a busy machine that release took 6.9 and 8.0 s, and 62f7646f 6.4 and 9.6, with homes on a disk and then in memory. `delegate` now [confirms its loan](confirming-a-loan.md), which is one more long round trip.

## Figures that left the manual

They were from earlier releases, and were not measured again.

| Work | Then |
|---|---|
| rclone and rsync, one file on the long link | 65 and 56 MB/s |
| A typical read from an on-demand mirror's cache, and from nginx's | 46 to 54 µs of a core, and 120 to 150 |
| 2,000 jobs each deliver 24 frames of 100 KiB | 20 to 22 s |
| `put` of one file among a thousand, and among a million | 36 and 61 ms |
| 1,000 peers ask for 100,000 refills a second | 13 to 35 ms at p99 |
| A grantor with 1 M live capabilities and 3 M to 7 M that have ended | 2.2 GiB at a follower, 2.6 at the leader, 0.6 to 1.1 of disk, and a restart of 3 to 5 s |
