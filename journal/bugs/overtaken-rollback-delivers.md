# A transaction that another thread has replaced delivers what it rolls back

Area: python. State: fixed.

## Found by

An independent tester of the fixes to rclone, `get`, `run` and Python.

## How it showed

A job starts a Python transaction, and a helper thread runs one of its own on the same object. The job then writes a bad frame, and calls `complete(commit=False)` on its transaction. The frame is delivered, nothing raises, and no warning names it.

docs/python.md: a rollback delivers nothing, and its warning names what was written outside it. Before fccd44bb the start of the helper raised, and the frame was held back.

In release 0.6 too: the frame is delivered, but the rollback raises `AttributeError`.

## Cause

`_take_over` removes the first transaction from `_OPEN`, so later writes of its starter are delivered at once, and `_note_missed` passes it by. Only `_meant` asks `_overtaken`, and a started transaction does not call that. 3 of 3.

## Fix

`fs.transaction` now raises at its start, and [a batch is a folder](../a-batch-is-a-folder.md). Each batch has its own folder, so none replaces another. That also ends the replaced transaction that was rolled back with no warning.

Before that, the rollback only named the frame, which was still delivered.

The cost is that programs which used a transaction must change.

## Test

`test_deliveries_that_overlap_end_each_by_itself` and `test_a_transaction_fails_at_once_and_names_its_replacement`, in `python/tests/test_deliveries.py`.
