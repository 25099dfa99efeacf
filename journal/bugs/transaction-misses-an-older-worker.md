# A transaction cannot tell for whom an older thread works

Area: python. State: fixed.

## Found by

A reading of the code, when [pyarrow's dataset](failed-transaction-delivers-a-dataset.md) was mended.

## How it showed

A transaction hands work through a queue to a thread that was running before it, and then fails. That thread's file is delivered all the same. Release 0.6 held it back.

The other way round, a thread calls `write_to_dataset` through the filesystem object of another thread's transaction. If that fails, the dataset is dropped, as in release 0.6. So is a stranger's work that is queued to a thread which the transaction started.

## Cause

A queue, or a pool in compiled code, carries no sign of who asked.

## Fix

A transaction belongs to its filesystem object, whatever the thread. See [the rule](../whose-transaction-it-is.md). A stranger's files through that object are held too. A failure names them, and keeps their bytes.

## Test

The rows `old_and_new_threads` and `datasets` in `python/tests/test_transactions.py`.
