# A renewal of a grant strands the units that a paused peer gives back

Area: access. State: open.

## Found by

An independent tester of the core, as a lead.

## How it showed

A grant was renewed beside a paused peer. The peer woke, and gave 48 units back. Neither id could use them. The tester lost 636, and 12 of a link's 25 beside a healthy peer. `renew` says how many the new id lacks, and `top-up` adds them.

## Cause

Returned units climb to the nearest live ancestor. A child's reach its parent, but a grant has none.

## Fix

None was built. The units would have to be added to the last replacement as they return, less any debt of the old count. That is a new way to raise a count, inside every settlement, and so must go through the models and the simulation first.
Giving them to the new id at once would let the paused peer spend them twice.

## Test

`scripts/known-bugs/grantors/renewal-strands-a-paused-peers-units.py` is expected to fail.
