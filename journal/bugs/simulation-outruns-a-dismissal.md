# The simulation appointed a mirror before its unanswered dismissal took effect

Area: testing. State: fixed.

## Found by

The simulation, in seed 2698 of 3,200 at 13f3778c.

## How it showed

After the storm, one on-demand mirror refused every read as not appointed.

## Cause

The simulation's own. A dismissal was sent at 3.25 s, through a power cut to all grantors, and was not answered within its caller's 6 s. The grantors still had it, and the same administrator had a large revocation under way.
The mirror was appointed again at 9.63 s, and the dismissal committed at 9.67 s. The manual says that a command which was refused as unavailable may yet take effect.

## Fix

After a dismissal that was never answered, the simulation waits the 5 s for which a grantor keeps a call, as it did already after a holder's revocation. No check was changed.

## Test

That seed at that commit, which fails without the change and passes with it.
