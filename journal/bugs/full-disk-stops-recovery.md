# A disk that was full for a moment stopped a recovery for good

## Found by

The simulation, in seed 4454, once a change to the link had moved its timing.

## How it showed

All grantors were recovering after a power cut, and two had a full disk for a moment. Both ran on, and every member waited for ever to hear from them.

## Cause

A recovering member stores the starts that others announce. If such a write failed, its store stayed failed, and it answered nobody. It opens the store anew only after an error of its own, and one that waits for a silent member writes nothing.

## Fix

A recovering member checks its store in every round.

## Test

Seed 4454 in `seeds_that_found_bugs_pass`, which failed without the check and passed with it. Later changes may move that seed off this path.
