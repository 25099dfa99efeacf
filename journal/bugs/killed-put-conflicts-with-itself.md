# A killed `put` conflicts with itself

Area: writes. State: open.

## Found by

An independent tester who followed up earlier leads, on release 0.8.

## How it shows

An artist's `put --replace` of her fetched folder is killed just after its commit. She edits the file again, and repeats the command. It is refused as a conflict with herself, and tells her to move her file away and redo the change.

## Cause

From reading release 0.8. `put` in `crates/client/src/put/mod.rs` has no name for its commit, so a repeat cannot learn its fate.

## Fix

None has been tried yet. The rule that a fix must keep:

> Every commit is named, noted before it is sent, and settled by one function.

## Test

`scripts/known-bugs/writes/killed-put-conflicts-with-itself.py` is expected to fail.
