# Now and then one job falls behind for seconds after a third of the mirrors die

Area: on-demand. State: fixed.

## Found by

`mirrors_that_are_asked_only_for_dead_shots_leave_the_last_home_its_units`, in `testing/sim/src/farm.rs`. One more task in the grantor changed the order in which the simulation draws its dice, and seed 8 then had 0.31% of reads late, where the limit is 0.1%.

So the same story was played with seeds 1 to 48. Before that change 3 failed, with 0.26 to 1.8% late. After it 5 did, with 0.20 to 4.2%. [The earlier fix](dead-shots-keep-units.md) had not ended this.

## Cause

We traced each reply and each of the leader's answers. The late job had lost two depots, which kept 32 units of its window. It then asked two further mirrors for a dead shot, and those got most of the rest for 80 ms.
In that moment the last depot got a new reserve, of a second's reads and with an allowance of 7. The window was free again 3 ms later, but the allowance stayed for over a second:

- A line with a reserve reports only when that runs low, or after a second.
- Only a grant carries an allowance, and a full reserve got no grant.

## Fix

A line whose reads wait behind less than its even part now reports every 100 ms. The leader gives a full reserve one more unit if that widens the allowance by a third.

| Percent late, of seeds 65 to 96 | 65 | 67 | 92 | 75 | 88 | The other 27 |
|---|---|---|---|---|---|---|
| Before | 0.59 | 0.82 | 1.14 | 0.53 | 0.08 | Under 0.1 |
| The further unit alone | 0 | 2.93 | 1.14 | 0.53 | 0.08 | Under 0.1 |
| **Both** | 0.005 | 0 | 0 | 0.30 | 0.24 | Under 0.1 |

With both, seeds 1 to 48 all pass. Any change draws other loads, so only the table compares like with like.

## What is left is the window's limit

In seeds 75 and 88 a job lost all three depots, and with them 48 units. Its new depot gets 12 for each check, which is about 540 reads a second here, and the job asks for 500.
So some reads are late in the first second, while the cold depot catches up. Giving it the last four units would leave none if it fell silent too.
This can still fail the farm's tests when a change draws other dice. Then look whether the late reads are one job's, and all began in that second.
It stays open under [late reads](late-reads.md), with an expected failure.

## Test

`a_depot_whose_allowance_was_cut_short_has_a_wider_one_soon_after_the_window_is_free`, in `crates/budget/tests/stories`.
