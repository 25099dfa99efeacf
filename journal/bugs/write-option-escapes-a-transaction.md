# A write with a keyword escaped its transaction

Area: python. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

Inside `with fs.transaction`, `fsspec.open(url, "wb", replace=True)` delivered at once. The transaction failed, and the confirmed take stayed replaced.

## Cause

The keyword is an option of the filesystem, so fsspec made another object.

## Fix

A transaction belongs to [its thread, process and device](transaction-cancels-anothers-write.md).

## Test

`test_a_failed_transaction_undoes_its_threads_writes_and_no_others` in `python/tests/test_transactions.py`.
