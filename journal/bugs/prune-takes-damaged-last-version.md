# `prune` passed its check once the last version had lost one file

Area: pruning. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

The newest version could never be whole, and the only mirror had lost one file of the one before. `prune --keep 1` dropped that from the ledger. The bytes stayed.

## Cause

The check protected only versions that counted as copies.

## Fix

It also protects those that a mirror holds damaged.

## Test

`prune_does_not_take_a_damaged_version_that_is_the_best_that_is_left` in `tests/cli/pruning/last_copies.rs`.
