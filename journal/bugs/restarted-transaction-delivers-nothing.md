# A transaction that was started again delivered nothing

Area: python. State: fixed.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A retry called `start_transaction` again after an error, wrote, and called `end_transaction`. Nothing was delivered, and the job exited with 0. No release had it.

## Cause

Transactions had been made to nest, and the abandoned outer start never ended.

## Fix

Only a `with` block is sure to end. So `start_transaction` takes the place of an earlier start that has no block, as in fsspec. That start's files are dropped with a warning, since delivering them would publish part of a failed try. A block also ends a start that was left open inside it, and `with fs.start_transaction()` counts as one start.

The cost is that two pairs of `start_transaction` and `end_transaction` do not nest. They did not in release 0.6 either.

## Test

The row `after_a_second_start` in `python/tests/test_transactions.py`.
