# What a killed receiver has set aside passes for its owner's deletion

Area: writes. State: open.

## Found by

[A second week of editing](../a-second-week-of-editing.md).

## How it showed

A receiver is killed while it [sets reverted files aside](../a-folder-that-is-behind.md) for a retake. Before the retake is repeated or the folder is shared, another `revert` puts those files back. `share` then exits with 2, and so can a `put` to those paths. Nothing is lost: the group's traces stop the deletion.

Run `get --replace --path` of those files in the receiver's folder. It is new since 0.7.

## Cause

The files are renamed first, and the folder's record is written after the last. While the share lacks them too, that gap is harmless. Once it has them again, the record and the share agree, and only the folder differs.

## Earlier attempts

None was built. If the record came first, every such kill would leave files that look like the owner's new work, and would stop the plain repeat. The cure is a note of intent in the receiver's log, as a delivery has.

## Test

`scripts/known-bugs/writes/killed-catch-up-passes-for-a-deletion.py` is expected to fail.
