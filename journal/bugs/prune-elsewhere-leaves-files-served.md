# A prune on another device leaves a receiver serving replaced files

Area: pruning. State: open.

## Found by

[A second week of editing](../a-second-week-of-editing.md).

## How it showed

A gateway with `--pin` stays in one version under a following capability. A delivery replaces or deletes a file, and an owner other than the receiver prunes that version. The gateway still gets the old file, until `prune` runs on the receiver, as the first one asks. The bytes are right and counted, and a revocation ends it.

It is new since 0.7, and came with [serving from hidden names](tag-outruns-its-mirror.md).

## Cause

Only mirrors carry out another device's prune. The receiver keeps that version's manifest and its hidden files, and a peer's knowledge that a capability has named a version holds for good.

## Earlier attempts

None was built. Serving hidden files only to mirrors would fail the pinned jobs of a share that has none, and an on-demand mirror would pass the files on. The cure is a receiver that prunes when it is told, as a mirror does.

## Test

`scripts/known-bugs/writes/prune-elsewhere-leaves-files-served.py` is expected to fail.
