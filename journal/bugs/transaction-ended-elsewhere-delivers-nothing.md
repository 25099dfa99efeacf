# A transaction that is ended from another task or thread delivers nothing

Area: python. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

A coroutine calls `start_transaction`, writes, and runs the blocking `end_transaction` through `asyncio.to_thread`. That returns with no error, and delivers nothing. The coroutine's later writes are lost too, and the job exits with 0 and a warning.

docs/python.md: a transaction delivers its files when it ends, and a call returns once its files are published (R45). The same happens in one thread if a task starts the transaction and its caller ends it, as under `asyncio.run` or `wait_for`, even with `complete()` on the object that the start returned. In release 0.6 too: no.

## Cause

`Transaction.complete` in `_transaction.py` ends the caller's innermost batch, and does nothing if there is none. The object does not remember the batch that it started.

## Fix

Any thread or task may end a transaction. See [the rule](../whose-transaction-it-is.md).

## Test

The cases `in_a_worker`, `in_an_older_thread` and `after_its_coroutine` in `python/tests/test_transactions.py`.
