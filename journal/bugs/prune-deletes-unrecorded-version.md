# `prune` deleted a kept version that the library had no record of

Area: pruning. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A mirror's home came back from a backup, and its data disk had survived. `prune --keep 16` deleted the only copy of a version that a live capability named.

## Cause

The gate swept by the library's versions, and was not told which the ledger keeps.

## Fix

It is told. A kept version's folder always stays. If one has a folder and no record, it may use any file, so nothing goes without `--last-copy`.

## Test

`prune_keeps_the_files_of_a_kept_version_that_the_library_has_forgotten` in `tests/cli/pruning/last_copies.rs`.
