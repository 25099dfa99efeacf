# A second `start_transaction` loses all that the first one's threads write later

Area: python. State: fixed.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A job makes a thread pool inside `start_transaction`, and starts afresh for a second try. Nothing that the pool writes from then on is delivered, even after `end_transaction`. The job exits with 0, with at most a warning.

docs/python.md says that a second start drops only the first one's files.

In release 0.6 too: no. It came with ed819336.

## Cause

`Transaction.start` takes the unended transaction out of `_STARTED` and `_OPEN`, and leaves its end to `__del__`. The threads that it started still refer to it, so it stays open and takes their files. The warning at exit looks only at `_OPEN`.

## Fix

A transaction belongs to its filesystem object, whatever the thread. See [the rule](../whose-transaction-it-is.md).

## Test

The row `a_pool_across_two_starts` in `python/tests/test_transactions.py`.
