# Each cut slowed the answer to the next

Area: grantors. State: fixed.

## Found by

`one_failure_does_not_slow_the_answer_to_the_next`, once one more write at founding had shifted its timing.

## How it showed

With a cut every two seconds, a refill stalled for 404 ms in 14 of 48 runs. The limit is 250.

## Cause

Pings that had sat out a cut raised the round trip from 2 to 33 ms, and a campaign's length is three round trips. Two split votes
then took 280 ms. A follower that had been cut off also learned patience from the gap, up to 156 ms, and told its devices late that it was cut off.

## Fix

The round trip that elections use counts only pings that met no silence. A long gap within one term teaches no patience.

## Test

That test, and `being_cut_off_from_a_leader_that_stays_buys_no_patience` in `crates/grantor/src/detector.rs`.

## Tried and dropped

The first change alone: a command still stalled for 256 ms in 14 of 32 runs. Ignoring every long gap: leaders that are replaced for being
late must still buy patience.
