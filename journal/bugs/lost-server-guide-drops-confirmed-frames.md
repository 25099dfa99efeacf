# The guide to a lost server drops confirmed frames

Area: restore. State: open.

## Found by

A [second independent tester of the operator's tools](../testers-after-0-8.md), on release 0.8.

## How it shows

The server publishes a file that the mirror misses, and is lost. A task's frames are confirmed by `--wait`, and its scratch folder is deleted, as the manual allows. The receipt names version 1, and the guide's commands then delete the frames, which never depended on the server. `revert` cannot put them back, though the mirror has them, and a prune deletes that copy.

## Cause

From reading release 0.8. The receipt names the latest whole version, and the guide adds `--delete-unseen`. It only mentions `mirror export`.

## Fix

None has been tried yet. The rule that a fix must keep:

> Recovery loses no more than the fault did, and each guide works word for word.

## Test

`scripts/known-bugs/restores/lost-server-guide-drops-confirmed-frames.py` is expected to fail.
