# A prune cannot drop only some versions of an inherited store

Area: pruning. State: open.

## Found by

It was in the known issues, with no script.

## How it showed

A new device takes over a store with three versions. `prune --keep 2` exits 6 until `--last-copy`.

## Cause

The mirror [has no record of the earlier versions](inherited-store-fails-prune.md), so any file may be a kept one's.

## Fix

None has been built. The ledger would have to let a mirror read the manifests of versions from before its appointment, which show it withdrawn names.

## Test

`scripts/known-bugs/operator/inherited-versions-fail-a-prune.py` is expected to fail.
