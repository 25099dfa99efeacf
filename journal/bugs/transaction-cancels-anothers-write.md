# One thread's failed transaction cancelled another's write

Area: python. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

A thread's `pipe_file` returned while another thread had a transaction open on the same filesystem. That failed. The file was never delivered, and its writer was not told.

## Cause

fsspec keeps a transaction in the filesystem object, which all threads share.

## Fix

A transaction belongs to its thread, process and device. A nested one no longer drops the outer one's files either.

Nothing tells a transaction's own worker thread from a stranger. So a worker's files, which were held back in release 0.6, are now delivered at once, each of them whole. That was chosen over losing a file whose call has returned. [A later rule](../whose-transaction-it-is.md) follows most workers.

## Test

`test_a_failed_transaction_undoes_its_threads_writes_and_no_others` in `python/tests/test_transactions.py`.
