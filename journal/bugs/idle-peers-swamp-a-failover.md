# Idle peers stopped nearly all reads when the leader died

Area: network. State: fixed.

## Found by

`failures.toml` on 214 machines. In the second of the kill, 89,000 of 417,000 reads were served, and there were two elections. Checks need no leader, and on one idle machine the same kill cost 20 ms.

## Cause

Packets, and no work of the grantors. `scripts/count-segments.py` showed each survivor's busy connections going from about 100 to 2,145, and the grantors' segments to each other falling to a third.
The median laptops' machine went from 1,244 packets a second to 27,691, and the busier survivor to 177,000.

About 2,000 laptops serve a few files, and so stay connected to every grantor. Both survivors told each of them of every change of leader. Each moved to a follower, repeated an empty batch there,
and moved again to the new leader. Beacons and rounds of checks waited in the same queue.

## Wrong guesses

Work at an election that grows with the capabilities, checks that are dropped between terms, and handshakes. No check waits for the ledger or looks at a term, and each survivor accepted only about 900 connections in those 4 s.

## Fix

A peer that has reported no line for 15 s has the followers stop telling it who leads, and changes its path only when a pong or a welcome comes, or when it has work. Its heartbeats are 5 s apart, so the moves spread over 5 s with no new timer.

## Cost

Such a peer hears of a new leader, and so of a removal just then, up to 5 s later. Its first refill may go through a follower. Falling idle and waking cost three frames at each follower.

## Test

`reads_go_on_when_the_leader_dies_beside_thousands_of_idle_peers`, on the paused clock, with 100 busy peers and 4,000 idle ones that are offered 400,000 reads a second:

| | Served in the first second | Late | In the next | Late | Packets a second at the survivors |
|---|---|---|---|---|---|
| Before | 47,000 | 27% | 76,000 ended or were given up | 100% | 45,000 and 77,000, of 70,000 that pass |
| After | 401,000 | 0 | 405,000 | 0 | 29,000 and 25,000 |
