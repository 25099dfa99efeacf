# A partial mirror blocks the addition of a full one

Area: mirrors. State: open.

## Found by

An independent tester of the fixes to editing, pruning and mirrors, after release 0.8.

## How it shows

A share's only mirror has one folder, and a reader has a pinned grant of that folder. The owner saves a file elsewhere, and follows the advice of `share --wait` to appoint a full mirror. `mirror add` then fails for as long as the grant lives, though all that it names has two copies.

## Cause

From reading. `held` in `src/commands/mirror/add.rs` goes by `mirrors > 0`, which counts mirrors of other paths. `require_granted_whole` (`verify.rs`) treats each tagged version as once whole. It came with [the fix of `mirror add`](mirror-add-skips-tagged-versions.md).

## Fix

None has been tried yet. The rule that a fix must keep:

> A command waits only for files that some peer has.

## Test

`scripts/known-bugs/mirrors/partial-mirror-blocks-a-full-one.py` is expected to fail.
