# Inherited store fails prune

Area: pruning. State: fixed.

## Found by

An independent tester of mirrors and the operator's tools.

## How it showed

A new device takes over a store as `mirror list` advises. `prune` exits 6, and says to start a publisher that is running.

## Cause

The store has the mark of a kept version whose record the new home lacks. Any file may be that version's, so the mirror rightly deleted nothing. But it reported that as a failure, though nothing was due to go.

## Fix

A mirror of all paths reports that only if it has some version that is not kept.

A prune that keeps some inherited versions and drops others still needs `--last-copy`, as the error says. The mirror cannot tell their files apart, and may not fetch the manifests of versions that it never held.

## Test

`a_store_from_a_lost_home_fails_no_prune_and_loses_no_kept_file` in `tests/cli/mirror_upkeep/lost_sources.rs`.
