# Refusing a take takes minutes

Area: writes. State: open.

## Found by

An independent tester of heavy loads.

## How it showed

The owner deletes a take of 2,000 frames, and a job delivers it anew. The first delivery took 2 s. The refusal takes 140 s.

## Cause

`receiver/src/publishing.rs`, `run`, halves a refused version down to single paths. That is two publications for each file. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/stress/refusing-a-take-takes-minutes.py` shows it.
