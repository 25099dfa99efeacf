# A failed transaction drops what another task wrote by URL

Area: python. State: open.

## Found by

A second reader of the changed tests.

## How it showed

One asyncio task has a transaction open on the filesystem that fsspec has cached, with or without a caching layer. An unrelated task writes by URL, and its close returns. The transaction fails, and that file is never delivered. Its writer gets no error. A warning names a copy in the temporary folder. In release 0.6 too: the test fails there as well.

## Cause

fsspec gives the tasks of a thread one filesystem object, and so one transaction.

## Fix

Two were built, and [taken back](../whose-transaction-it-is.md). A context variable passed this test, but let workers escape. An object for each task passed it without a layer, but [another task could not end the transaction](another-tasks-end-delivers-nothing.md), and its own tasks escaped.

Run the transaction on an object made with `skip_instance_cache=True`.

## Test

`test_a_failed_transaction_leaves_what_an_unrelated_task_writes_by_url` in `python/tests/test_transactions.py` is expected to fail.
