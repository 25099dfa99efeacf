# A rehearsal's `prune` deletes the replaced files that release 0.6 kept

Area: restore. State: open.

## Found by

A reading of the code, when [later files](rehearsal-prunes-replaced-files.md) were mended.

## How it showed

A restore is rehearsed with the real folder. Its `prune` deletes the files that deliveries replaced before the upgrade, though the real group has not pruned them.

## Cause

Their names have no group, and nothing else records it.

## Fix

Naming the group was the attempt, and protects all later files. If no `prune` deleted the older ones, every upgraded receiver would keep them for good. A client cannot ask whether its group is a restored one. Rehearse in a copy of the folder.

## Test

`scripts/known-bugs/operator/rehearsal-prunes-files-of-0-6.py` is expected to fail. It gives the file its name by a rename, and does not run release 0.6.
