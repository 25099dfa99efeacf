# Reads of living shots are late after a third of the mirrors die

Area: on-demand. State: fixed.

## Found by

`shots_whose_copies_are_all_dead_hold_up_no_other_shot`, in `testing/sim/src/farm.rs`. With its seed 1.29% of the reads were late, by up to 1.8 s, where the limit is 0.1%. Three of twelve other seeds failed too, one with 7.1%.

## Cause

A leaf may have 16 fetches open at a mirror. A read of a dead shot is told "no source" after 20 ms, but its fetch keeps its place for a second. So a job's dead shots took all 16.
Its misses of living shots waited for a place for up to 2 s. They then filled the reader's lane to that mirror, so hits waited too.

## Fix

Once half of a leaf's places are taken, a miss begins no fetch while none of its sources can be reached. A reader that insists still does.

## Tried

The suspect was that lines at further mirrors recall the home's reserve. A trace of the allocator did show that: a home was left with an allowance of 6 for a second. But that was not the cause. A trace of each reply showed it.

| Percent late, by seed | 1 | 6 | 9 | 10 |
|---|---|---|---|---|
| As it was | 1.29 | 7.1 | 0.13 | 1.7 |
| A mirror that has just served is never avoided | 0.37 | | | |
| Instead, a home with too small an allowance reports sooner | 0.58 | 743 refused | 0.13 | 0.28 |
| And the reader paces its retries by folder | 0.45 | 656 refused | 0.14 | 1.8 |
| And the fix | 0 | 0.09 | 0 | 0 |
| **The fix alone** | 0 | 0 | 0 | 0 |

The fix alone has no late read with seeds 1 to 10. With the earlier report too, seeds 1 to 20 pass, and the worst has 0.075%.

Meanwhile the scheduler's own changes had made seed 1 pass. On that code, seeds 4 and 6 of 15 still failed without the fix, with 0.54 and 5.1%. With it only seed 8 did, with 0.21%. Since [a wait for units no longer counts as a slow fetch](../waits-for-units.md), all 15 pass.

Freeing a fetch's place when its read is refused was not built. Busy sources can look silent, and would then get more fetches.

## Test

That test, which is an ordinary one again, with the same seed, load and limit. It also plays seed 6.
