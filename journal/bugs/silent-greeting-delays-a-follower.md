# A follower that lost power amid a greeting stayed behind for 3 s

Area: grantors. State: fixed.

## Found by

CI, in seed 2863 of the simulation.

## How it showed

A first read took 237 ms, over a second after the last fault. Its refill took 5 ms. The rest went to a look-up at a follower that had applied nothing for 2 s.
[The reader's link](stale-spare-path-delays-a-read.md) was slow to leave that follower.

## Cause

A grantor dials beside a connection that falls silent, but did so only once its first ping was answered. The follower lost power between that ping and its pong.
So the leader's link for entries waited out its 3 s, while heartbeats flowed on another link. The wait for a hello's answer, 2 s, had the same gap.

The first suspects were the latest changes to the readers' scheduler and to a peer's stop. They had only given the seed another history.

## Fix

A second greeting starts beside one that has taken 250 ms, and the first to end well is kept. Grantors that are over 60 ms apart now dial twice for each connection.

Another idea was to end a greeting when the link for beacons fails. It was not built: all links dial together, so they can all be stuck.

## Test

`a_grantor_that_loses_power_as_the_others_greet_it_keeps_up_as_soon_as_it_is_back` in `testing/sim/src/stories.rs`. Without the fix, its 18th seed fails.
Its first form tried 60 moments of one seed and passed, as a power cut loses the pong only by chance.
