# `tag` fills a mirror that only serves

Area: mirrors. State: open.

## Found by

An independent tester of the fixes to editing, pruning and mirrors, after release 0.8.

## How it shows

One mirror has a full copy, and another only serves the shared folder, with `--in-place`. The owner tags while the first is off. The whole share is copied into the second one's home, with no word, and stays after the tag is deleted and the share pruned.

## Cause

From reading. `wait_for_version` (`crates/mirror/src/wait/version.rs`) asks every mirror to store, and `Adoption::NoneOrInPlace` does not tell the two apart. It came with [the fix of `tag`](tag-trusts-a-count.md).

## Fix

None has been tried yet. The rule that a fix must keep:

> A mirror that was told only to serve stores nothing unasked.

## Test

`scripts/known-bugs/mirrors/tag-fills-a-mirror-that-only-serves.py` is expected to fail.
