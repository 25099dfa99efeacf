# A transaction dropped the files of forked workers

Area: python. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

Workers that were forked inside `with fs.transaction` closed their frames. Only the parent's files were delivered, with no error.

## Cause

Each child inherited the open transaction, and nobody ended that copy.

## Fix

A forked child has no open transaction.

## Test

The row `a_fork` in `python/tests/test_transactions.py`.
