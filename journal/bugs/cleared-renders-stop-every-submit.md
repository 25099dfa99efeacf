# Cleared renders stop every `submit`

Area: writes. State: open.

## Found by

An independent tester of the fixes to editing, pruning and mirrors, after release 0.8.

## How it shows

An artist may edit `a`, and deliver renders to `b` under a write capability. She renders into `b` of her copy, puts that, and clears the renders from her disk. Every `submit` of the copy is then refused, and neither piece of advice helps.

## Cause

From reading. `on_delivered` (`crates/copies/src/fetched.rs`) adds a row for any path, and no `get` can clear one that it may not read. It came with [the fix for deleted put files](submit-misses-the-deletion-of-a-put-file.md).

## Fix

None has been tried yet. The rule that a fix must keep:

> `submit` judges only the paths that its capability may edit.

## Test

`scripts/known-bugs/writes/cleared-renders-stop-every-submit.py` is expected to fail.
