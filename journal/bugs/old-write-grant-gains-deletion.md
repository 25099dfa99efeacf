# A write capability of release 0.7 gains the right to delete

Area: access. State: open.

## Found by

An independent tester of the operator's tools, on release 0.8.

## How it shows

A write capability of release 0.7 can delete files after the upgrade. Release 0.7's manual says "A writer cannot delete". An owner grants `--writes --overwrite` under that rule. After the upgrade the same capability deletes the owner's frames with `put --trim`. The changelog says that a delivery can delete, but neither that grants which already exist gain this, nor how to take it from them, as it does for capabilities of frames.

## Cause

From reading release 0.8. The right to delete follows from the right to replace, whenever the grant was made.

## Fix

None has been tried yet. The rule that a fix must keep:

> A grant has only the rights with which it was issued.

## Test

`scripts/known-bugs/access/old-write-grant-gains-deletion.py` is expected to fail. It needs a build of release 0.7, so CI does not play it.
