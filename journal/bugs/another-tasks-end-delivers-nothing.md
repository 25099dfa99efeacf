# `end_transaction` in another task can deliver nothing

Area: python. State: fixed.

## Found by

An independent tester of the late fixes.

## How it showed

A job starts a transaction, and a coroutine of the same thread calls `fsspec.filesystem("countdown").end_transaction()`. The call returns and the job exits with 0, but nothing is delivered. A warning at the exit says where the bytes are kept.

docs/python.md says that a transaction delivers its files when it ends. In release 0.6 too: no. It came with b3178f68.

## Cause

`CachedByCaller` gives each task its own object, and `complete` returns in silence where that has no transaction.

## Fix

That class was deleted, so the tasks of a thread share an object again. See [the rule](../whose-transaction-it-is.md).

## Test

The row `an_end_in_a_task` in `python/tests/test_transactions.py`.
