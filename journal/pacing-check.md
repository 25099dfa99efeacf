# A check of the new pacing

**Replaced.** It checks [a pacer](pacing.md) that has gone. See [advances](advances.md).

db527fd was checked against the code before the change ("before"), on one virtual machine with 32 cores.
**No safety check failed in any run, and a stall's backlog now drains far sooner. It found one regression: after a minute of slow
commits, near peers took themselves for distant, and reads waited up to twice as long at p99.** Each run was played once, with its checks fixed beforehand.
[The repeat at 76d0546](#the-repeat-at-76d0546) says what is mended and what is open.

## What is promised under faults

| [Promise](../docs/promises.md) | What the change could do to it |
|---|---|
| 1. A revocation is never undone, across crashes and old disks | Nothing: the log is untouched |
| 2. At most 64 more for a leaf, and no more than the receipt | Top-ups stay within the window. "Revoked" is never held. A push lost in a move is found by the next batch |
| 3. Never over the count; a crash forfeits, and only that strands units | A line that only tops up still reports once it is idle, empty or recalled |
| 4. Refused without a majority; with one, refills within 200 ms at p99 | A batch may wait 32 ms, and a grant's push for an answer or a ping. See findings 1 and 2 |
| 5. Every byte matches | Nothing |

## Runs

Waits are p99 in ms. Leak is the most for one leaf. Pairs are seeds 1 and 2 of `scripts/fault-scenarios.py`.

| Scenario | Verdict | Refill | Read | Misses | Leak | Units lost |
|---|---|---|---|---|---|---|
| `studio` | Both pass | 3.0, 3.9 | 1.4, 1.7 | 0, 0 | 0, 0 | 0, 0 |
| `refill-storm` | Both pass; the generator ran 6 and 9 ms late | 18, 24 | 30, 51 | 0, 0 | 0, 0 | 0, 0 |
| `deep-tree` | Both pass | 5.8, 5.8 | 47, 58 | 1, 7 | 0, 0 | 692, 786 |
| `fan-out` | Both pass | 6.3, 7.3 | 201, 123 | 217, 0 | 35, 26 | 0, 0 |
| `hostile` | Both pass | 9.0, 8.1 | 58, 6.0 | 0, 0 | 18, 14 | 0, 0 |
| `laptops` | Both pass | 100, 125 | 1,507, 2,294 | 0, 52 | 0, 0 | 0, 0 |
| `laptops`, seed 2, before | Passes | 109 | A miss | 329 | 0 | 0 |
| `hopping` | Both pass | 7.6, 6.5 | 319, 111 | 70, 29 | 20, 14 | 180, 198 |
| `power-cuts`, by `scripts/many-hosts.py` | Passes | 5.8 | 106 | 6,978, all around faults | 0 | 145 |

Home links still miss 200 ms with the seconds around faults (352 and 369; 434 before on seed 2) and at far peers (1,933 and 4,588; 5,898 before).

Six more scenarios, not in the repository, ran on seed 1 with every check. Each has steady revocations and counts that run out. The first two are
`group-sixth` with `--packets 75000 --weight 6`. The others have 16 peers and 200 agents. Figures in brackets are from before.

| Scenario | Verdict, the same before | Refill | Read | Misses | Leak |
|---|---|---|---|---|---|
| A surge. The leader is paused, then killed; all grantors pause for 2 s; peers are paused, cut and killed | **Void**: the generator ran 393 (217) ms late. Safety checks hold | 901 (6,423) | 1,573 (a miss) | 27,057 (903,580) | 0 (11) |
| The surge with no faults, added to explain that lateness | Passes | 16 (29) | 8.7 (23) | 0 (0) | 4 (8) |
| The third grantor is 40 ms away, and a near one is dead for 18 s | Passes | 113 (104) | 80 (66) | 0 (0) | 0 (0) |
| The same at 110 ms, for 82 s | **Fails** `refill_wait` | 352 (287) | 295 (213) | 0 (0) | 0 (0) |
| Every disk write takes 20 ms, for 20 s | Passes | 129 (121) | 94 (84) | 0 (0) | 0 (0) |
| The same at 100 ms, for 76 s; added after the run at 110 ms | **Fails** `refill_wait` | 999 (606) | 918 (541) | 0 (0) | 0 (1) |

After the pause of all grantors, reads recovered in 6.8 s (16.8 s). That run lost 58 units (15), where its faults allow 4,224.

## Findings

1. **A slow group passes for a distant peer.** In both failing runs, waits step up 60 s after the fault, when `Pacer::is_distant` turns true and limits
   what every line asks for. At 110 ms the median read goes from 0.5 to 20-41 ms, and p99 from 229 to 393. With the slow disk p99 goes from 524 to 1,311.
   Before, both stay flat. The first quick commit ends it. By reading, two slow commits with an idle minute between them also set it off.
2. **A commit that turns slow costs about 8 ms more for a refill, and 10 to 14 for a read.** The quickest commit never rises, so the run sends every 32 ms.
3. **Promise 4 has an unstated limit, as it had before.** A reachable majority that commits in 100 ms or more misses 200 ms at p99.
4. **The replaced tests are as strict, but four new lines have no test in `budget` or `grantor`.** Both crates' tests pass, and catch a stint with no
   time, a stint with no count, and a path that rises. They still pass without `pushes.release()` or `pushes.on_batch()` in `devices.rs`, without
   `!notice.superseded` in `pushes.rs`, and if `unconfirmed` is never filled.
5. **`many-hosts.py` takes less than the lab's list of faults.** A crash with no `for_s`, a cut with no `from`, `machine-99` and a missing scenario each end
   in a traceback with exit code 1, which also means a failed check. It refuses a device as a target. By reading, it ignores `one_way`.
6. `docs/grantors.md` still says that a busy peer moves every few thousand batches.

Not checked: separate machines, unsynced writes, clock jumps, groups of five, the simulation and models, and a backlog that lasts over 60 s. Reports do not count moves.

## The repeat at 76d0546

**No safety check failed, and the step at 60 s is gone. But the backlog drained more slowly than at db527fd, in runs that are void for timing.**
Each scenario and seed ran once. The machine was noisier than in the first check: `studio` took 11 cores on seed 1, where it had taken 7.

| Scenario | Verdict | Refill | Read | Misses | Leak | Generator late, p99 |
|---|---|---|---|---|---|---|
| `studio` | Both pass | 7.8, 18 | 3.5, 2.1 | 0, 0 | 0, 0 | 0.8, 0.3 |
| `refill-storm` | Both pass | 36, 36 | 119, 115 | 0, 0 | 0, 0 | 22, 12 |
| `deep-tree` | Both pass | 12, 8.4 | 90, 58 | 13, 2 | 0, 0 | 4.0, 1.3 |
| `fan-out` | Both pass | 13, 7.6 | 279, 168 | 709, 58 | 16, 32 | 4.2, 1.7 |
| `hostile` | Both pass | 14, 7.8 | 60, 5.2 | 0, 0 | 24, 15 | 0.4, 0.4 |
| `laptops` | Both pass | 104, 104 | 1,835, 1,835 | 15, 50 | 0, 0 | 0.4, 0.4 |
| `hopping` | Both pass | 10, 6.8 | 360, 113 | 70, 53 | 17, 7 | 0.4, 0.3 |
| A grantor 40 ms away | Passes | 109 | 68 | 0 | 0 | 0.7 |
| The same at 110 ms | **Fails** `refill_wait`, as before | 287 | 213 | 0 | 0 | 0.4 |
| Disk writes of 20 ms | Passes | 121 | 78 | 0 | 0 | 0.9 |
| The same at 100 ms | **Fails** `refill_wait`, as before | 573 | 508 | 0 | 0 | 0.7 |
| Writes of 100 ms for 38 s, and 4 of 16 peers restart; new | **Fails** `refill_wait` | 1,147 | 1,016 | 30 | 0 | 1.0 |
| The surge with faults | **Void** in `refill_wait` and `entitled_served` | 2,556 | A miss | 348,142 | 7 | 688 |
| The same at db527fd, nine minutes later, as a control | **Void** in `refill_wait` | 1,343 | 1,999 | 68,434 | 4 | 426 |
| `stall-sixth` | **Void** in `refill_wait`: first reads waited 410 | 152 | 1,032 | 1,340 | 0 | 258 |

Home links still miss 200 ms with the seconds around faults (242 and 401) and at far peers (2,294 and 3,080). The four scenarios with a far grantor or
a slow disk and no restart ran at the same time. Other light work overlapped `studio`.

| Finding | State |
|---|---|
| 1 | Mended for a peer that was already running: both timelines stay flat past 60 s. See finding 8 |
| 2 | Mended: those four scenarios wait about as long as before the change, or less |
| 3 | Open: `docs/promises.md` does not state the limit at this commit |
| 4 | Mended: removing any of the four lines fails a test. The two pacer tests with new figures are as exact. The replaced one is as strict for the new rule, but no longer covers a distant peer that turns near |
| 5 | Mended: a crash with no `for_s`, a device as a target, `machine-99` and a missing scenario each give one line and exit code 2. By reading, `from` and `one_way` now mean what they do in the lab |
| 6 | Mended |

Two findings are new.

7. **The shorter hold may slow the draining of a backlog.** After the pause of all grantors, reads recovered in 12.9 s, against 6.8 and 7.8 s in the two runs
   of db527fd, and 16.8 s before the change. At 16 ms, a peer whose answers are late sends up to twice as many batches. One void run cannot tell that from noise.
8. **A peer that starts while commits are slow still takes itself for distant**, by reading, until its first quick commit. When four peers restarted, read p99
   went from about 600 to 1,311 and stayed there until the disks recovered. This scenario was not played on older code.

Not checked: the list above, `power-cuts`, a one-way cut through `many-hosts.py`, and a running peer whose path becomes long, which now never turns distant.
