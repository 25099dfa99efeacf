# `prune` takes the files of a granted version that a mirror missed long ago

Area: pruning. State: fixed.

## Found by

Two independent testers of the operator's tools.

## How it showed

A mirror was off while a version was granted, a file that it shared with the one before was overwritten, and over 16 more versions came. The mirror had the only copy of that file, under the earlier version, and `prune` deleted it with exit 0. The capability could not read it before the `prune` either.

## Cause

The ledger lets a mirror read only the last 16 versions that it missed, so [the gate](prune-takes-bytes-of-missed-version.md) cannot learn what an older one needs. Nor can it for one that the mirror missed while it was dismissed, or before it became the publisher.

## Fix

A mirror [wants every granted version](../wanted-versions.md), and deletes nothing while it lacks one's manifest. The first verdict was that any old grant would then stop every `prune`.
It does not, since the publisher keeps the manifest of every granted version, and the mirror may now read it.

## Test

`tests/cli/mirror_upkeep/granted_versions.rs`, and the absence in each seed of `tests/cli/pruning/random_archive`.
