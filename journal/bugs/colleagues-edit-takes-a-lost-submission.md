# A colleague's edit takes the last copy of a lost submission

Area: get. State: open.

## Found by

An independent tester of the fixes to editing, pruning and mirrors, after release 0.8.

## How it shows

Ann submits while the mirror is off, and the server is lost. The share goes on from the mirror's version, and Bob, who never saw her take, submits an edit of the same file. Her next `get --delete` destroys the last copy of her take, with no word.

## Cause

From reading. `goes_back` (`crates/copies/src/guard.rs`) takes any later date for work that was built on hers. It is what [an earlier fix](get-deletes-the-last-copy-after-a-lost-server.md) left.

## Fix

None has been tried yet. The rule that a fix must keep:

> Submitted work stays in its copy until a mirror has it. A date may raise a question, and never waives one.

## Test

`scripts/known-bugs/restores/colleagues-edit-takes-a-lost-submission.py` is expected to fail.
