# The simulation's liar lied after the storm

Area: testing. State: fixed.

## Found by

The simulation, in seed 1964 of 3,200 at 7b9aa2f4.

## How it showed

Two reads were refused "without cause", as held by another device.

## Cause

The simulation's own. A lying mirror may fail a read that is sent to it, and the checker allows that for reads that begin in the storm.
The liar looked for the storm's end only every 50 ms. These reads began about 10 ms after it, when the honest peers were stopping, and the liar answered them.

The first guess was that an honest peer had passed a stranger's refusal on to the holder. Two honest peers had got that verdict for a stranger's read, a second earlier, but each had since heard another for this holder.
The log has no answers to holders, so it does not prove the cause.

## Fix

The liar answers no request once the storm is over. No check was changed.

## Test

All 3,200 seeds pass at ff09c4dc. Other commits lie between the two, and the seed was not replayed with this change alone.
