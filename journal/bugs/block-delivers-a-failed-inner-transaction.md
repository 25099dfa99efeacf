# A block delivers the files of an inner transaction that failed

Area: python. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

Inside `with fs.transaction`, a step calls `start_transaction`, writes a retake, and raises before its `end_transaction`. The block catches the error and goes on. Its end delivers the failed retake over the confirmed take.

docs/python.md: a transaction delivers none of its files after an exception. In release 0.6 too: no, but there the block's own files are lost.

## Cause

`Transaction.__exit__` ends a start that had no end with `commit=True`. A second `start_transaction` drops the same files.

## Fix

A start that never ended delivers nothing, as on a local disk. See [the rule](../whose-transaction-it-is.md).

## Test

The case `not_inside_a_block` in `python/tests/test_transactions.py`.
