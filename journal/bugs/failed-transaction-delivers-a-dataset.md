# A failed transaction delivers a pyarrow dataset

Area: python. State: fixed.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A program with one thread called `write_to_dataset` in a transaction that then failed. The file was delivered, and replaced a confirmed one. Release 0.6 held it back.

## Cause

Since [an earlier fix](transaction-cancels-anothers-write.md), a transaction holds only its own thread's files. pyarrow writes from threads of its own.

## Fix

A transaction also holds the files of the threads and pool tasks that it starts, and those that a compiled library's threads write through its filesystem object. See [the rule](../whose-transaction-it-is.md). [An older worker](transaction-misses-an-older-worker.md) is still misjudged.

## Test

`test_a_transaction_holds_back_what_arrows_threads_write_through_its_filesystem` and `test_a_failed_transaction_undoes_its_threads_writes_and_no_others` in `python/tests/test_transactions.py`.
