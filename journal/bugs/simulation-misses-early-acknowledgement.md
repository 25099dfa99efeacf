# The simulation missed its planted "acknowledge before the write"

Area: testing. State: fixed.

## Found by

A run of `testing/sim/plant.py`: none of 300 seeds caught it.

## Cause

The entry is lost only if every grantor that has it dies before its write. A simulated crash lets the waiting write through most of the time, and that one write stores all that is queued. One such disk of three or five keeps the entry.

The first guess was that a power cut now makes a replica copy the log before it votes. That is so, but it cannot bring back an entry that no disk has.

## Fix

In three seeds of thirteen the storm ends with slow disks, and all grantors lose power as soon as a revocation is acknowledged, with no write let through. The storm before it is as it was.

Killing them at that moment with ordinary crashes caught the bug in 2 of 130 seeds. It is now caught in 9 of seeds 0 to 64. Without the bug, seeds 0 to 399 pass.

## Test

`testing/sim/plant.py 65 "acknowledge before the write"`. The test of seeds demands that such deaths occur.
