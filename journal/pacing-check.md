# A check of the new pacing

A model that did not write the code checked db527fd against the code before the change ("before"), on one virtual machine with 32 cores.
**No safety check failed in any run, and a stall's backlog now drains far sooner. One regression is open: after a minute of slow
commits, near peers take themselves for distant, and reads wait up to twice as long at p99.** Each run was played once, with its checks fixed beforehand.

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
