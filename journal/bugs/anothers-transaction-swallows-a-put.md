# One thread's failed transaction cancelled another's `put`

Area: python. State: fixed.

## Found by

An independent tester of the fixes to deliveries. No release had it.

## How it showed

The `put` had returned, and was never delivered. In a transaction that succeeded, it lost executable bits and empty folders.

## Cause

`put` had been made to join the transaction, which all threads share, and to copy only bytes for it.

## Fix

That was undone.

## Test

`test_a_put_has_delivered_when_it_returns_even_beside_a_transaction` in `python/tests/test_putting.py`.
