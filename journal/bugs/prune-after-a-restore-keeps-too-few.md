# After a restore, `prune --keep` counts versions that do not exist

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it shows

A restored group has versions 1, 2 and 11. `prune --keep 3` deletes 1 and 2.

## Cause

It counted back by number, and taking up a later version leaves a gap.

## Fix

Across a restore, the command counts the versions that the group keeps, and asks for a prune from the oldest of those.

## Test

`tests/cli/restore/gaps.rs`.
