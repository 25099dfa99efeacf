# Idle open files kept Python from reading

Area: python. State: fixed.

## Found by

An independent tester of the clients. The tester's script was lost, so it was reproduced from a summary.

## How it showed

With 1,024 large files open, any further call raised `UnavailableError`.

## Cause

Each held the reply to its first range, and a gateway has 1,024 replies open at most.

## Fix

A file parks its reply between reads. A gateway keeps 256 parked, and hangs up on the oldest. That file asks again at its next read, which costs a unit only if the block has left the cache.

## Test

`test_idle_open_files_keep_no_other_from_being_read` in `python/tests/test_libraries.py`.
