# Inherited store fails prune

Area: pruning. State: open.

## Found by

An independent tester of mirrors and the operator's tools.

## How it showed

A new device takes over a store as `mirror list` advises. `prune` exits 6, and says to start a publisher that is running.

## Cause

Probably `sweep.rs`, `is_forgotten`: the store marks a kept version that the library never fetches. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/mirrors/inherited-store-fails-prune.py` shows it.
