# A write with a keyword escaped its transaction

Area: python. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

Inside `with fs.transaction`, `fsspec.open(url, "wb", replace=True)` delivered at once. The transaction failed, and the confirmed take stayed replaced.

## Cause

The keyword is an option of the filesystem, so fsspec made another object.

## Fix

An object with a write's keywords shares the transactions of the object without them. See [the rule](../whose-transaction-it-is.md).

## Test

The rows `urls` and `urls_in_a_task` in `python/tests/test_transactions.py`.
