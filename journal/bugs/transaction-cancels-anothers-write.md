# One thread's failed transaction cancelled another's write

Area: python. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

A thread's `pipe_file` returned while another thread had a transaction open on the same filesystem. That failed. The file was never delivered, and its writer was not told.

## Cause

fsspec keeps a transaction in the filesystem object, which all threads share. Its cache also gives a later thread the object of an ended one with the same number.

## Fix

`fs.transaction` now raises at its start, and [a batch is a folder](../a-batch-is-a-folder.md). A stranger does not write in that folder, so no failure touches its file.

Before that, a transaction was given to its thread, which let its own workers escape. A worker and a stranger [make the same calls](../whose-transaction-it-is.md).

The cost is that programs which used a transaction must change.

## Test

`test_a_failure_leaves_what_unrelated_threads_and_tasks_write` and `test_a_transaction_fails_at_once_and_names_its_replacement`, in `python/tests/test_deliveries.py`.
