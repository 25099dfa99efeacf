# A failed transaction dropped another coroutine's file

Area: python. State: fixed.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A coroutine's write returned while another coroutine was in a transaction. That failed, and the file was dropped in silence, even though it went through a filesystem object of its own.

## Cause

A transaction belonged to [its thread](transaction-cancels-anothers-write.md), which all coroutines of a loop share.

## Fix

Each task gets its own filesystem object. If tasks are handed one object, a failure names and keeps the other's files, and a second transaction is refused.

The first fix used a context variable. See [the rule](../whose-transaction-it-is.md).

## Test

The rows `tasks` and `overlapping_tasks` in `python/tests/test_transactions.py`.
