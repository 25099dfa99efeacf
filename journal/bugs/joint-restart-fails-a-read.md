# A peer that restarts with its grantors serves 3 s late

Area: serving. State: fixed.

## Found by

A search of other systems' bug reports for faults that this one could have too.

## How it showed

Grantors and peer were stopped and started together. After 5 of 10 restarts, a waiting read got EIO after 3 s. It was new since 0.6.

## Cause

The peer delivers its last totals before it listens. It sent them once, just as the leader took office, got no answer, and waited 3 s. A read waits as long for a peer to restart.

## Fix

The batch is repeated after 0.1 s, and then twice as late each time, until it is answered. The read then took 0.2 to 0.4 s after each of 10 restarts.

To listen first would only have hidden the wait, since a peer cannot serve before it has registered.

## Test

`a_peer_that_restarts_with_its_grantors_serves_as_soon_as_they_have_a_leader` in `testing/sim/src/stories.rs`. The old code took 3,009 ms there.

## Cost

A leader that is slow to answer gets such a batch up to five times in 3 s, and not once.
