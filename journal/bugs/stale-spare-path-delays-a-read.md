# A spare path's old handshake made a read wait

Area: network. State: fixed.

## Found by

CI, in seed 2863 of the simulation.

## How it showed

A reader's look-up waited 220 ms at [a follower that was behind](silent-greeting-delays-a-follower.md), before the link sent its first ping. The read missed the 200 ms.

## Cause

The path had been opened amid faults, and its handshake gave a round trip of 55 ms, where the true one was 2. It lay unused for 2 s, and then took the work with that guess.

## Fix

A device pings a spare path when it moves there. The pong replaces the guess, and says whether the grantor keeps up. That costs one ping for each such move. Peers ping all their paths anyway.

## Test

`a_spare_path_is_asked_how_it_stands_when_it_takes_the_work` in `crates/link/tests/stories.rs`, which fails without the fix.
