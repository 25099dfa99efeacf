# `submit --dry-run` misses a conflict

Area: writes. State: open.

## Found by

An independent tester who followed up earlier leads, on release 0.8.

## How it shows

A colleague has submitted `plates/2`, and an artist has edited her older copy of it. `submit --dry-run` lists her change and exits with 0, with no word of the conflict for which `submit` is then refused.

## Cause

From reading release 0.8. `src/commands/submit.rs` returns before it asks the receiver.

## Fix

None has been tried yet. The rule that a fix must keep:

> A dry run fails where the command would.

## Test

`scripts/known-bugs/writes/dry-run-misses-a-conflict.py` is expected to fail.
