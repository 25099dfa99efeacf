# A private job that touches its scene's folder delivers nothing

Area: writes. State: open.

## Found by

An independent tester of [private views](../a-private-view.md).

## How it showed

Jobs that could write only `out` rendered a frame there, and ended with exit 4 and nothing delivered. One had made and deleted a lock beside its scene. One had imported a Python module, and one had queried a SQLite database. The last two work without `--private`. A hard link to an input is refused too.

## Cause

Every input looks writable, and all of the overlay's upper folder counts as output. So that gets an empty folder, a `__pycache__`, or an unchanged copy of a file that was opened for writing.

## Fix

None. Only what the write capability covers should be writable, and unchanged copies are no output. Delete the rest from the kept output, and `put` it.

## Test

`scripts/known-bugs/writes/private-job-is-refused-its-frames.py` is expected to fail.
