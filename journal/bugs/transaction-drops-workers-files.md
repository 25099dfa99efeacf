# A transaction dropped the files of forked workers

Area: python. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

Workers that were forked inside `with fs.transaction` closed their frames. Only the parent's files were delivered, with no error.

## Cause

Each child inherited the open transaction, and nobody ended that copy.

## Fix

A transaction belongs to [its thread, process and device](transaction-cancels-anothers-write.md).

## Test

`test_a_failed_transaction_undoes_its_threads_writes_and_no_others` in `python/tests/test_transactions.py`.
