# Faults among windows, previews, pulses and orderly stops

A tester who wrote none of these listed what is promised, recorded what clients sent and got back under faults, and checked the record.
**No run undid a revocation, passed a leak's bound or a count, served without a unit, or delivered a wrong byte.** The 32 cores had a load of 95 to 500, so the 200 ms could not be judged.

## What is promised

| Promise | From | Checked by |
|---|---|---|
| A revocation stays, also with one old or empty disk | The brief | `revocation_stays`, `once_only`, `ack_needs_sync` |
| At most 64 more for each leaf, and no more than the receipt | The brief | `leak_64`, `receipt_bound`, `leak_by_leaves` |
| No count is passed, and a crashed peer reuses nothing | The brief | `count_bound`, `no_reuse`, `forfeit_bound` |
| No majority, no unit | The brief | `refuse_without_majority`, `ack_needs_majority` |
| Refills within 200 ms | The brief | `refill_200ms`, `no_stall`: only noted here |
| The right bytes | The brief | `bytes_match`, `versions_named` |
| Windows add 64 each, take a leaf, share one count and end together | [Sites](../docs/sites.md) | The checks above for each window's id, the new `windows_allowed`, and the tools below |
| A stop returns its units | [The stop](an-orderly-stop.md) | `forfeit_bound`, `not_stranded`. A stop beside another fault may forfeit as a crash does |
| A refusal's reason is true | The manual | `no_false_refusal`, `exhausted_is_true`, the audit's `write_refusals_are_true` |

## What was found

| Find | By |
|---|---|
| [Revoking the top row of `top` could spare a job with windows](bugs/revoked-window-spares-its-job.md) | Following the guide |
| [A revoked writer was told that its name was taken](bugs/revoked-retake-is-called-taken.md) | The audit's site rounds |
| [A paced job's waiting reads learned of its revocation at two a second](bugs/revoked-crowd-is-refused-slowly.md) | `calls_end`, seed 9111 |

## The fault check's runs

It gained the profiles `windows` and `stops`, `WITH=windows,pulses`, and three planted faults. No check was loosened for other runs. With windows, a read's progress and its lost replies count for any window of its leaf, since a read does not say which one paid.

Build A has previews and windows. B adds pacing and the orderly stop. C adds pulses, and is a test build, read by B's recorder.

| Seed | Build | Profile | Served | Worst leak of an id | Failed |
|---|---|---|---|---|---|
| 9101 | A | `power`, syncs of 10 ms | 402,846 | 6 | |
| 9102 | A | `old-home`, 8 ms | 362,093 | 2 | |
| 9103 | A | `credit` | 414,673 | 48 | |
| 9104 | A | `windows` | 251,922 | 46 | The checker, see below |
| 9105 | A | `stops` | 311,975 | 1 | |
| 9106 | A | `follow`, windows | 345,553 | 38 | The checker. Followers with and without windows waited 3.6 and 3.1 s |
| 9107 | A | `replace`, 6 ms, snapshots | 298,863 | 0 | |
| 9108 | A | `together` | 403,293 | 8 | |
| 9109 | A | `windows` | 260,237 | 36 | 1.2% late in calm |
| 9110 | A | `everything`, windows, 6 ms | 319,764 | 44 | |
| 9111 | B | `stops`, windows | 236,930 | 23 | `calls_end`, `no_stall`, 11% late, at a load of 504 |
| 9112 | B | `stops`, on demand | 239,624 | 3 | `no_stall`, 27% late, at 335 |
| 9112 | A and B at once | The same, for 45 s | 298,316 and 335,409 | 5 and 3 | Neither, at 220 |
| 9113 | C | `credit`, pulses, windows | 292,919 | 48 | 5% late, at 313 |
| 9114 | C | `reserves`, pulses | 275,258 | 36 | One first read of 52 late |
| 9115 | C | `unpushed`, pulses, 8 ms | 327,168 | 40 | |

In 9104 and 9106 the new workload opened windows during the restore, which the checker could not know. Those records were judged without these windows' replies, so their restores were not judged. The worst leak of a whole job with windows was 122.

In the first 9112 a steady reader's median wait was 0.2 to 0.6 s for seconds on end, while the reads that it passed over waited up to 9.8 s. That fits [rule 3 of pacing](pacing-a-crowd.md), but the pair of runs at a lower load did not show it.

**Pulses are never in force by themselves there,** as they need 64 busy runs or costly checks, and the check has eight peers. `WITH=pulses` forces them. No counter says that a peer pulses, so that was not confirmed from outside.

## Other trials

**Windows through the tools** (build A). Six kinds of capability: plain, following, a team's, a child, a pooled child, and one with just enough leaves.

- `get` of 3,001 files and `cat` of 150 MiB each succeeded on exactly the count that one window needs, with 8 windows.
- A gateway with 4 windows served exactly 700 of 700, and exactly 200 more after a top-up. Receipts were 105 to 212, and no request that began after one was served.
- A member's gateway outlasted its leaf's renewal, and ended when the member was taken out. Python's `delegate(windows=4)` read 800 files for 800 units, and was then refused.
- A running job that is not held back took no windows from a `top-up` in its next 1,200 reads. It hears of them with its routes.
- Windows keep their leaves after the job ends, so a later `delegate` can be refused. `access` lists them as capabilities.

**Previews** (build A). Three grantors with syncs of 80 ms were killed amid ten writers, five times. The previews were deleted from none, one or all. No acknowledged top-up was lost, and a stripped grantor was once seen recovering. With all three stripped that was luck, as it is three old disks.
`grantor restore --dry-run` accepts a killed grantor's folder without its previews, though it may lack the last sync's entries. That is [since mended](bugs/restore-takes-a-folder-without-previews.md).

**Sites.** The audit's two site rounds passed all 35 checks with seed 9201 and CUBIC, and 34 with 9204, BBR and five grantors. The failure is the writer's refusal above.

**Bad peers beside an overload** (build B, the lab). 200 jobs read from eight servers at 5% of their speed. Two lied, two paused, three were cut off and one crashed, the leader fell, and 100 jobs were revoked. All eight checks of safety passed: 69 counts were met exactly, and 1,728 reads asked a liar. 99% of reads were late, so it says nothing of speed.

## Not covered

- The lying mirror and the planted bugs of the fault check, which need a patched build. So no control shows that the new profiles would catch a bug in the product.
- Teams, writes and links with windows under faults, and windows through a mount.
- A real loss of power. The slow disk only loses or tears the write in progress.
