# After one lost packet, a read waited 30 s for a dead peer

Area: reading. State: fixed.

## Found by

An independent tester who checked records of reads.

## How it showed

A gateway's first packet to a peer was lost. It then read well. The peer was killed, and the next read was refused after 30 s, where that takes 3 s otherwise.

## Cause

One slow dial counts as a [crowded path](../slow-but-alive.md#a-crowd-loses-packets), whose silence is excused. Only the end of a long reply took the excuse back.

## Fix

Evidence against a full queue ends the excuse: any reply, pong or failed dial that takes under 250 ms. So does a refused connection, however distant.
Dropping the excuse altogether was not tried again: without it, 7 to 17 of 40 jobs on a crowded link had failed. That crowd was not run again with this fix.

## Test

The scheduler's stories: `a_slow_dial_excuses_no_silence_that_follows_a_quick_round_trip` and `a_dial_that_fails_at_once_ends_an_excuse_and_one_that_times_out_does_not`. Both failed without the fix.
