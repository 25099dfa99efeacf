# A pool's callbacks, and a transaction that spans its tasks, escape a cancellation

Area: python. State: fixed.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A transaction submits a task and writes the result in `add_done_callback`, or one task of a single-thread pool starts a transaction and the next one writes. The transaction is then cancelled. The file has been delivered all the same.

docs/python.md says that a transaction holds back the files of its own code.

In release 0.6 too: no. The second case came with ed819336.

## Cause

`Inherited._run` sets the variable for the task alone, and then resets it. So a callback sees what the worker thread was started with, and a start inside a task is forgotten. If another thread's transaction started that worker, it takes the callback's file, and drops it on failure.

## Fix

A transaction belongs to its filesystem object, whatever the thread. See [the rule](../whose-transaction-it-is.md).

## Test

The rows `a_callback` and `across_a_pools_tasks` in `python/tests/test_transactions.py`.
