# `leave` hides the loss of the newest version

Area: mirrors. State: open.

## Found by

A [second independent tester of the operator's tools](../testers-after-0-8.md), on release 0.8.

## How it shows

A publisher hands its share to another owner, and runs `leave`. No other peer has the files. `leave` does not say so.

## Cause

From reading release 0.8. `Leave::run` (`src/commands/remove.rs`) has no `unheld_shares`.

## Fix

None has been tried yet. The rule that a fix must keep:

> No command dismisses the only copy of a file of the newest version without saying so.

## Test

`scripts/known-bugs/mirrors/leave-hides-the-newests-loss.py` is expected to fail.
