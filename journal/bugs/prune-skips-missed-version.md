# After `prune`, a mirror never took up a missed version that was granted

Area: pruning. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

A mirror was away while version 2 was granted, version 3 published and `prune --keep 1` run. With the publisher off, the capability then read nothing, though the mirror had every byte.

## Cause

`prune` cut the list of replaced versions, which is also what a mirror may copy.

## Fix

The versions that holders read move to a list of their own, and count as missed for as long as they would have. The first list could not keep them, as it numbers versions by their places and all in it are kept.

## Test

`a_missed_version_outlasts_a_prune_while_a_capability_names_it` in `crates/ledger/tests/ledger/held.rs`.

## Cost

Format 6 gains `spared`.
