# The repeat of a killed `submit` brings back a deleted file

Area: writes. State: open.

## Found by

A trial of [editing](../../docs/editing.md) on real processes, by someone who wrote none of it.

## How it showed

A `submit` of a new file is killed just after its commit. A colleague fetches the file and deletes it. The repeat brings it back, with exit 0.

## Cause

`on_sending` marks only the paths that the record knows. It keeps nothing of a new name, so the repeat expects only that the name is free. Nor does it keep a deletion: if the artist takes back a rename after such a kill, `submit` says "nothing has changed" while the share has the new name. And if she edits on, she is refused for a conflict with herself.

## A way to mend it

The record could keep the delivery's name and changes before it is sent, and the next `submit` could first ask whether it was published. This was not tried.

## Test

`scripts/known-bugs/writes/repeated-submit-undoes-a-deletion.py` is expected to fail.
