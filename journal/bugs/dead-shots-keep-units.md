# Mirrors that are asked only for dead shots keep the units that a job's last home needs

Area: on-demand. State: fixed.

## Found by

`shots_whose_copies_are_all_dead_hold_up_no_other_shot`, in `testing/sim/src/farm.rs`. At `6a79d9b1` seed 6 had 0.39% of reads late, where the limit is 0.1%. At `a5242cb2` it passed again, with no fix.
The farm seeds its jobs from the dice that its set-up has used, so any change can give it another load. Skipping 1 to 6 draws before the jobs begin brought failures back, and one in release 0.6 too.

## Cause

A trace of each reply showed that a late job was served by one home, in one run 9 reads at a time. Silent homes keep their parts of the window. The job also asked further mirrors, every 100 ms or so, whether a dead shot had a source again.
Those requests spend no unit, but counted as a stay. So such a mirror kept what it had got for the first burst, and the home got three quarters of the rest. That step is from the code and the fix's effect: the allocator was not traced.

## Fix

When a mirror finds no source, the stay ends, if the line has served nothing and is not one of several homes.

| Percent late, by seed and skipped draws | 6+1 | 6+2 | 6+3 | 6+5 | 6+6 | 8 |
|---|---|---|---|---|---|---|
| Release 0.6, whose loads may differ | 0 | 0.30 | 0.06 | 0 | 0 | 0.06 |
| `a5242cb2` | 1.64 | 0.30 | 0 | 0.02 | 0.13 | 0.62 |
| Such a line keeps one spare unit, and stays | 0.53 | 0.29 | | | 0.18 | 0 |
| **Its stay ends** | 0 | 0 | 0 | 0.03 | 0 | 0 |

Seeds 1 to 7 and 6+4 have no late read, at `a5242cb2` or with the fix.

Each further request to such a mirror now needs a refill. That cost was not measured. A mirror that has served the leaf even once still keeps its units until they are recalled or released.

## Test

`mirrors_that_are_asked_only_for_dead_shots_leave_the_last_home_its_units` plays seed 8, with the same load and limit as the test above.
