# A failed transaction under a caching layer drops another task's file

Area: python. State: open.

## Found by

A second reader of the changed tests.

## How it showed

One asyncio task has a transaction open on a `simplecache::`, `filecache::` or `blockcache::` URL. An unrelated task writes by such a URL, and its close returns. The transaction fails, and that file is never delivered. Its writer gets no error. A warning names a copy in the temporary folder. In release 0.6 too: the test fails there as well.

## Cause

Each task gets a Countdown filesystem of its own, but fsspec gives the tasks of a thread one caching layer, and so one filesystem below it.

## Fix

The context variable of [an earlier fix](transaction-cancels-another-coroutine.md) passed this test, and [was taken back](../whose-transaction-it-is.md). No other was tried.

## Test

`test_a_failed_transaction_leaves_what_an_unrelated_task_writes_by_url` in `python/tests/test_transactions.py` is expected to fail.
