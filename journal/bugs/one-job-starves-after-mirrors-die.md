# Now and then one job falls behind for seconds after a third of the mirrors die

Area: on-demand. State: open.

## Found by

`mirrors_that_are_asked_only_for_dead_shots_leave_the_last_home_its_units`, in `testing/sim/src/farm.rs`. One more task in the grantor changed the order in which the simulation draws its dice, and seed 8 then had 0.31% of reads late, where the limit is 0.1%.

So the same story was played with seeds 1 to 48. Before that change 3 failed, with 0.26 to 1.8% late. After it 5 did, with 0.20 to 4.2%. The seeds that the tests name pass by luck, and [the earlier fix](dead-shots-keep-units.md) did not end this.

## Cause

Not traced. In the four runs that were looked at, all late reads were of one job of the twelve, over many of its shots, and the longest took 2.5 s. That fits a job whose dead homes keep most of its window, while a check takes over 20 ms.

## Test

`no_job_starves_when_a_third_of_the_mirrors_die` plays seeds from 65 on until one fails, and is expected to fail.
