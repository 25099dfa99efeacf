# A failed transaction drops what another task wrote by URL

Area: python. State: fixed.

## Found by

A second reader of the changed tests.

## How it showed

One asyncio task has a transaction open on the filesystem that fsspec has cached, with or without a caching layer. An unrelated task writes by URL, and its close returns. The transaction fails, and that file is never delivered. Its writer gets no error. A warning names a copy in the temporary folder. In release 0.6 too: the test fails there as well.

## Cause

fsspec gives the tasks of a thread one filesystem object, and so one transaction.

## Fix

`fs.transaction` now raises at its start, and [a batch is a folder](../a-batch-is-a-folder.md). fsspec's cache of objects plays no part in that.

Two earlier fixes were [taken back](../whose-transaction-it-is.md). A context variable let workers escape. With an object for each task, [another task could not end the transaction](another-tasks-end-delivers-nothing.md).

The cost is that programs which used a transaction must change.

## Test

`test_a_failure_leaves_what_unrelated_threads_and_tasks_write` and `test_a_transaction_fails_at_once_and_names_its_replacement`, in `python/tests/test_deliveries.py`.
