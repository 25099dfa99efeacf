# A rename brings back a file that a colleague has deleted

Area: writes. State: open.

## Found by

A trial of [editing](../../docs/editing.md) on real processes, by someone who wrote none of it.

## How it showed

One artist deletes a plate, and another renames it. Both `submit`s exit with 0, and the plate is back under its new name. The manual promises a conflict. Two renames of one file leave both names.

## Cause

The deletion of a name that is gone passes as a repeat. The receiver cannot link the old file, so the writer sends the bytes.

## A way to mend it

A rename could require its source, unless the new name has the file already. This was not tried.

## Test

`scripts/known-bugs/writes/rename-undoes-a-deletion.py` is expected to fail.
