# After the upgrade, a mirror's earlier versions still lay in its working folder

Area: mirrors. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

Under release 0.4 an owner had become a mirror. After the upgrade and `mirror verify` it deleted its working folder, and a pinned version was lost.

## Cause

Only the newest version's files were copied into the store.

## Fix

The [check of earlier versions](../earlier-versions.md) counts only the store and adopted folders, so it copies their files too.

## Test

No test of the upgrade itself. `tests/cli/pruning/random_archive` requires that a verified mirror has each version that it claims in its store.
