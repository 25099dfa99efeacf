# A retake conflicts with its writer's own take

Area: writes. State: open.

## Found by

An independent tester of the fixes to editing, pruning and mirrors, after release 0.8.

## How it shows

An editor renders into a folder outside her copy, and delivers it with `put --replace`. One frame has the bytes that her copy has fetched. Her next retake is refused, as she herself "has changed" the other frame.

## Cause

From reading. `plan_sources` (`crates/client/src/put/sources.rs`) takes bases from `most_like`, which never learns of that put, and `Replace::Was` ignores the writer's own file. It came with [the fix for copied folders](put-from-a-copied-folder-overwrites.md).

## Fix

None has been tried yet. The rule that a fix must keep:

> A writer's retake never conflicts with its own take.

## Test

`scripts/known-bugs/writes/retake-conflicts-with-its-own-take.py` is expected to fail.
