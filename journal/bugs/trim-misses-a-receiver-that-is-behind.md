# A trim misses frames that the receiver's folder lacks

Area: writes. State: open.

## Found by

[An independent tester of the writer's side](../testing-the-writers-side.md), before release 0.8.

## How it showed

Another owner has published frame 1002, and the receiver's folder has not fetched it. `put --trim` of frame 1001 exits with 0, and the share keeps 1002.

## Cause

The receiver lists its folder, and not the share.

## Fix

None yet. The commit should carry the ranges, and be refused if the version that it builds on has another frame in them. That would also catch a frame that another writer delivers between the listing and the commit. Until then, bring the receiver's folder up to date first.

## Test

`scripts/known-bugs/writes/trim-misses-a-receiver-that-is-behind.py` is expected to fail.
