# A transaction cannot tell for whom an older thread works

Area: python. State: open.

## Found by

A reading of the code, when [pyarrow's dataset](failed-transaction-delivers-a-dataset.md) was mended.

## How it showed

A transaction hands work through a queue to a thread that was running before it, and then fails. That thread's file is delivered all the same. Release 0.6 held it back.

The other way round, a thread calls `write_to_dataset` through the filesystem object of another thread's transaction. If that fails, the dataset is dropped, as in release 0.6. So is a stranger's work that is queued to a thread which the transaction started.

## Cause

A queue, or a pool in compiled code, carries no sign of who asked.

## Fix

Three rules [were built](../whose-transaction-it-is.md). The calls of a worker and of a stranger are the same here, so each rule fails one of them. Use a `ThreadPoolExecutor` or `asyncio.to_thread`, and a filesystem object for each thread that calls pyarrow.

## Test

`test_a_transaction_knows_for_whom_an_older_thread_works` in `python/tests/test_transactions.py` is expected to fail.
