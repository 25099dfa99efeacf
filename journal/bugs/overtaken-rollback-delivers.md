# A transaction that another thread has replaced delivers what it rolls back

Area: python. State: open.

## Found by

An independent tester of the fixes to rclone, `get`, `run` and Python.

## How it showed

A job starts a Python transaction, and a helper thread runs one of its own on the same object. The job then writes a bad frame, and calls `complete(commit=False)` on its transaction. The frame is delivered, nothing raises, and no warning names it.

docs/python.md: a rollback delivers nothing, and its warning names what was written outside it. Before fccd44bb the start of the helper raised, and the frame was held back.

In release 0.6 too: the frame is delivered, but the rollback raises `AttributeError`.

## Cause

`_take_over` removes the first transaction from `_OPEN`, so later writes of its starter are delivered at once, and `_note_missed` passes it by. Only `_meant` asks `_overtaken`, and a started transaction does not call that. 3 of 3.

## Fix

A replaced transaction notes each file that is opened until it ends, and the warning of its rollback names them. If another thread or task replaced it, that rollback also raises `ValueError`. The frame is still delivered, as in 0.6: a replaced start may be abandoned, so it must hold nothing back.

A first version raised after a caller's own second start too. Release 0.6 does not, so that case only warns.

## Test

The stories `an_overtaken_rollback`, `a_rollback_during_anothers_start` and `a_rollback_after_a_second_start` in `python/tests/test_transactions.py`.
`test_a_transaction_that_another_thread_has_replaced_still_holds_its_files` is expected to fail.
