# A transaction that another caller enters drops its files in silence

Area: python. State: open.

## Found by

An independent tester of the fixes to rclone, `get`, `run` and Python.

## How it showed

A job starts a Python transaction and writes a file. A coroutine or thread goes on with `with transaction:`, and writes another. The job exits 0 with no warning, and only the second file is delivered.

docs/python.md: a warning names each file that a transaction does not deliver. Before fccd44bb that `with` raised `ValueError`, and a warning said where the bytes were kept.

In release 0.6 too: yes.

## Cause

`Transaction.__enter__` calls `_take_over`, which takes this very transaction off the stack. `_begin` then empties its `_files`, with no `_abandon`. 3 of 3.

## Fix

None has been tried.

## Test

`scripts/known-bugs/writes/handed-transaction-drops-its-files.py` is expected to fail.
