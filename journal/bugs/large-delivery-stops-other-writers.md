# A large delivery stops the other writers

Area: writes. State: open.

## Found by

An independent tester of load and size, on release 0.8.

## How it shows

A job delivers 150,000 small files, which is under a sixth of the limit. Another job delivers one frame at a time. The receiver judges, publishes and renames all those files in one turn. So the other job's `put`, which takes a tenth of a second, waits for all of that.

## Cause

From reading release 0.8. `Publishing::one_turn` in `crates/receiver/src/publishing.rs` judges, publishes and renames the whole delivery in the one task of the folder.

## Fix

None has been tried yet. The rule that a fix must keep:

> No writer can stop another.

## Test

`scripts/known-bugs/limits/large-delivery-stops-other-writers.py` is expected to fail. It is heavy, so CI does not play it.
