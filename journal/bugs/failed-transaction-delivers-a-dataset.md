# A failed transaction delivers a pyarrow dataset

Area: python. State: fixed.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A program with one thread called `write_to_dataset` in a transaction that then failed. The file was delivered, and replaced a confirmed one. Release 0.6 held it back.

## Cause

Since [an earlier fix](transaction-cancels-anothers-write.md), a transaction holds only its own thread's files. pyarrow writes from threads of its own.

## Fix

A transaction belongs to its filesystem object, whatever the thread. See [the rule](../whose-transaction-it-is.md).

## Test

The row `datasets` in `python/tests/test_transactions.py`.
