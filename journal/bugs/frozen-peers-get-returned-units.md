# Units that came back went to peers that had frozen while they waited

Area: counts. State: limit.

## Found by

A script of an independent tester of the known limits, when it was run again after [another fix](o18-parked-read-waits.md).

## How it showed

A leaf's window was on frozen peers. Reads waited at two more that froze too, and then at a healthy one. Twelve units came back, and the healthy peer's reads were refused: in 7 of 20 rounds.

## Cause

The leader cannot tell a frozen peer's request from a live one's, and serves the oldest first. Once four lines were open, one could have all of the last 16 units.

## Fix

Of the last 16, a unit is kept back for each other line that waits, up to four. A line still gets three quarters of what is left, so a backlog is not ground into single units.
The script then had no refusal in 20 rounds, and the first read took at most 116 ms. The models and the simulation pass.

## Cost

Beside a silent peer, a line gets 12 to 14 units for each refill while other lines wait.

## What no rule can mend

Each silent peer that is given a unit keeps it. So enough of them, all ahead in the queue, still take whatever comes back. The refusal names them. That takes four silent peers or more, as [the promises](../../docs/promises.md#what-they-do-not-cover) say.

## Test

`units_that_come_back_do_not_all_go_to_peers_that_fell_silent_while_they_waited` in `crates/budget/tests/stories/silence.rs`.
