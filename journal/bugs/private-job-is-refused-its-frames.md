# A private job that touches its scene's folder delivers nothing

Area: writes. State: fixed.

## Found by

An independent tester of [private views](../a-private-view.md).

## How it showed

Jobs that could write only `out` rendered a frame there, and ended with exit 4 and nothing delivered. One had made and deleted a lock beside its scene. One had imported a Python module, and one had queried a SQLite database. The last two work without `--private`. A hard link to an input is refused too.

## Cause

Every input looks writable, and all of the overlay's upper folder counts as output. So that gets an empty folder, a `__pycache__`, or an unchanged copy of a file that was opened for writing.

## Fix

`run` [drops what is no result](../a-private-view.md#what-is-output): unchanged copies, emptied folders, and folders that declare themselves caches. Any other file outside the write capability still fails the delivery, and is kept.

## Test

`a_private_job_delivers_despite_locks_and_caches_but_never_drops_a_result_or_a_deletion` in `tests/cli/run_output.rs`.
