# A failed transaction dropped another coroutine's file

Area: python. State: fixed.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A coroutine's write returned while another coroutine was in a transaction. That failed, and the file was dropped in silence, even though it went through a filesystem object of its own.

## Cause

A transaction belonged to [its thread](transaction-cancels-anothers-write.md), which all coroutines of a loop share.

## Fix

A transaction belongs to its filesystem object, so a task with an object of its own is safe. If tasks share one, as they do by URL, a failure [still drops the other's files](cached-transaction-drops-anothers-file.md), but names them and keeps their bytes.

The first fix used a context variable, and the second gave each task its own object. See [the rule](../whose-transaction-it-is.md).

## Test

`test_tasks_with_objects_of_their_own_keep_their_transactions_apart` in `python/tests/test_transactions.py`.
