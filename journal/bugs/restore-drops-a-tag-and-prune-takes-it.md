# A restore drops a tag, and a prune takes its version

Area: restore. State: open.

## Found by

An independent tester who followed up earlier leads, on release 0.8.

## How it shows

After the night's backup, an owner tags version 1 as `approved`. The grantors are lost, and restored by the guide. The owner and the mirror both survive. No step and no command says that the tag is gone, and the usual `prune --keep 1` deletes the only copy of the approved file.

## Cause

From reading release 0.8. Tags are only in the ledger, and the first `share` does not hand them in.

## Fix

None has been tried yet. The rule that a fix must keep:

> After a restore, what the group no longer knows is unknown, and never "no". Nothing is deleted for it.

## Test

`scripts/known-bugs/restores/restore-drops-a-tag-and-prune-takes-it.py` is expected to fail.
