# A peer whose checks were lost never checks again

Area: counts. State: fixed.

Fixed, and never released.

## Found by

The simulation. In 6 of seeds 100 to 599, a peer refused reads as overloaded after every fault was mended. The first 100 seeds, 1,500 random histories of the budget and 160 tests of the command had passed, and reserves were already on.

## Cause

With eight checks in flight, a run sends another only as a retry. Retries end when no line would gain, as when the reader has left. The eight lost checks then kept their places, so the next busy line spent its allowance and waited for a check that was never sent.

## Fix

A run forgets its checks in flight when no line would gain from one. Seeds 100 to 499 then passed, though other changes had given them new histories.

## Test

`checks_that_were_lost_for_a_reader_that_has_left_hold_up_no_later_one` in the budget's stories.
