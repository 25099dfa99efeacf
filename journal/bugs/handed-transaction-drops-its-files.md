# A transaction that another caller enters drops its files in silence

Area: python. State: fixed.

## Found by

An independent tester of the fixes to rclone, `get`, `run` and Python.

## How it showed

A job starts a Python transaction and writes a file. A coroutine or thread goes on with `with transaction:`, and writes another. The job exits 0 with no warning, and only the second file is delivered.

docs/python.md: a warning names each file that a transaction does not deliver. Before fccd44bb that `with` raised `ValueError`, and a warning said where the bytes were kept.

In release 0.6 too: yes.

## Cause

`Transaction.__enter__` calls `_take_over`, which takes this very transaction off the stack. `_begin` then empties its `_files`, with no `_abandon`. 3 of 3.

## Fix

Whoever enters an open transaction becomes its starter. One that a later start has replaced keeps its files when it is entered, unless that is in a fork.

## Test

The stories `a_handed_start`, `a_handed_start_that_fails` and `a_replaced_start_as_a_block` in `python/tests/test_transactions.py`.
