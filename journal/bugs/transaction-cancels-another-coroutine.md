# A failed transaction dropped another coroutine's file

Area: python. State: fixed.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A coroutine's write returned while another coroutine was in a transaction. That failed, and the file was dropped in silence, even though it went through a filesystem object of its own.

## Cause

A transaction belonged to [its thread](transaction-cancels-anothers-write.md), which all coroutines of a loop share.

## Fix

Each start has its own list of files, kept in a context variable. A coroutine sees only its own starts, and those that were open where it was created.

Giving each task its own transaction would be simpler. But then `asyncio.gather` or `asyncio.run` inside a block would escape it.

## Test

`test_a_failed_transaction_undoes_its_coroutines_writes_and_no_others` in `python/tests/test_transactions.py`.
