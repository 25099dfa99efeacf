# A class that wraps `fs.transaction` cannot end it

Area: python. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

A context manager passes its own entry and exit on to `fs.transaction`. The exit raises `IndexError`, and nothing is delivered.

docs/python.md: a transaction delivers its files when it ends. In release 0.6 too: no.

## Cause

Each use of the property makes a new `Transaction`, so the one that gets `__exit__` has no block to pop.

## Fix

A transaction object that was never started stands for the caller's current one, also in `__exit__`.

## Test

The case `by_a_wrapper` in `python/tests/test_transactions.py`.
