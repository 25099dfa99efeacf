# Counted writes under faults and load

The tests of `put` kill one process at one step, with nothing else going on. No write had met overlapping faults, and reserves and checks had arrived under writes since.
A tester who wrote none of them added writers to the fault audit and the simulation, and timed reads beside a farm. All runs used development builds, and the audits ran at a load of 140 to 290.

## What the audit records

Each `put` is a real process, recorded with its files, times and exit code. Nothing in the receiver reports to the audit.

| Question | First idea | What was built |
|---|---|---|
| Is a confirmed file published? | One `get` of the whole round, again and again. Only 10 of about 45 succeeded, as some job had always just replaced a file | A job fetches its own folder after exit 0. In one round the receiver is killed first |
| Does a part show in a version that no look met? | Fetch every version. The group forgets most within seconds | Sizes are multiples of 1,021, so the totals in `versions` must be too |
| How many operations land after a revocation? | Count new files. Each costs several units, so that proves too little | Floods of empty files and folders, which cost one each. Their names are held to the receipt |
| May a killed `put` take effect after its retry? | Yes, as an unanswered request may in most checks | No. That is a confirmed file lost |

## What was wrong

- [A killed `put` replaced the file of its retry](bugs/killed-put-replaces-its-retry.md). Writing the check showed it. No run of the audit met it, as its receiver's disk is in memory and syncs at once.
- [A smaller retake was refused as a missing disk](bugs/smaller-retake-is-refused.md). The first whole run met it.

## Runs

| Run | Mirror's store | Puts confirmed, killed, refused | Files confirmed | Most names after a receipt | Result |
|---|---|---|---|---|---|
| The four rounds of writers, seed 1 | By version | 185, 77, 22 | 729 | 45 | Passed |
| All 40 rounds, seed 2, before the mends | By version | 739, 363, 72 | 2,945 | 28 | The smaller retake |
| `--short` | By version | 210, 101, 31 | 837 | 34 | Passed, before the judge was mended |
| The four rounds twice, seed 3 | By hash | 468, 244, 51 | 3,046 | 48 | Passed |
| All 40 rounds, seed 2 | By hash | 775, 359, 86 | 4,285 | 46 | Passed |

## Bugs planted in the receiver

| Bug | Caught by |
|---|---|
| Confirm 100 ms before publishing | **Nothing, in five runs.** The judge skipped looks at a job's folder. Once mended, `confirmed_files_stay` failed 39 times on one of those records |
| Show a file's first MiB for 30 ms | `only_whole_files_show`, `versions_add_up` |
| Spend no unit on a name | `write_counts_hold`: 31 units of a count of 18 |
| Spend the unit, and make the folder later | `write_leaks_are_bounded`: 682 names after a receipt for 48 |
| Do not wait for mirrors | `mirrors_have_what_was_waited_for` |
| Forget the log at a restart | `write_refusals_are_true`, and a stall |

The second and third were planted together, beside the first. `nothing_is_confirmed_without_majority` has failed only on a doctored record.

## The simulation

The receiver calls the file system from blocking threads, so it cannot run there. A stand-in takes the production peer's permits, holds each for up to 20 ms, and spends it or puts it back. Every full mirror receives, so they share a writer's window.
The checker holds those operations to the same promises as reads. After the storm a new count must give exactly its writes.
All of 120 seeds passed, with 141,746 writes, 1,149 of them after a revocation. With `Permit::spend` putting its unit back, four seeds of four failed.

## Reads beside a farm

`scripts/time-writes.py BINARY reads --jobs 200`, on twelve otherwise idle cores. The jobs had four of them, and were confirmed in 1.5 to 2.7 s. Each figure is one run's p99, in ms.

| Reads at | Disk | Alone | Beside the farm |
|---|---|---|---|
| The receiver | Shared with other work | 0.75, 1.66, 0.96 | 12.8, 11.9, 20.7 |
| The receiver | In memory | 1.07, 0.95 | 20.5, 18.3 |
| The mirror | Shared with other work | 0.79, 1.75, 1.10 | 4.1, 3.8, 5.9 |
| The mirror | In memory | 1.08, 0.92 | 4.2, 2.4 |

**Reads do not keep their p99.** The median stays under 0.7 ms, and every read was served and right. It is as bad in memory, so the disk is not the cause. We did not trace it further.
Our guess is that deliveries decrypt on the threads that answer reads, beside 64 blocking threads. A runtime of their own is the next thing to try.

## What a pass does not show

A kill leaves the page cache, so no missing sync can show. The audit has one receiver, no `--overwrite`, and no delegated writer. Pieces that are staged after a revocation are counted only in `tests/cli/writes`. Reads were not timed beside 2,000 jobs.

## Second reading of 3427add0

Two tests in `tests/cli/on_demand/faults.rs` had been taught to ask again, and that commit took it back. Their requests now follow `Insist`.

| Test | Against 80544e2a |
|---|---|
| Misses that were refused as exhausted | As strict: the same requests and assertions |
| A holder that hangs up | Its last read again has one try, and must cost exactly one unit where it could cost two. Earlier commits split it. With lone files it keeps the bound of 16 pieces and one for each unit. Within one file, the old workload, it allows 17 for each unit, for reading ahead, and so is looser |
