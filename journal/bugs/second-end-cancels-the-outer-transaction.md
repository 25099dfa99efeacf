# Ending an inner transaction twice cancels the outer one in silence

Area: python. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

A function starts a transaction, completes it, and calls `complete(commit=False)` in its `finally`. Inside a caller's `with fs.transaction`, that discards all that the block has written. The block ends with no error or warning.

docs/python.md: a transaction delivers its files when it ends (R45). In release 0.6 too: no, it raises `AttributeError`. A `complete()` that is repeated after it has raised also returns with no error, though the remaining files were discarded.

## Cause

`Transaction.complete` ends whichever batch is innermost, and not the one that its object started. `__exit__` then finds its batch ended, and returns.

## Fix

`complete` ends only its own object, and a second call does nothing. See [the rule](../whose-transaction-it-is.md).

## Test

The case `twice` in `python/tests/test_transactions.py`.
