# A failed transaction delivers what its workers wrote by URL

Area: python. State: fixed.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A transaction's worker thread writes with `fsspec.open(URL)` or `df.to_parquet(URL)`. The transaction fails, and the file has been delivered.

In release 0.6 too: yes, as on a local disk.

## Cause

A URL gives each thread a filesystem object of its own, and a transaction belongs to one object.

## Fix

`fs.transaction` now raises at its start, and [a batch is a folder](../a-batch-is-a-folder.md). The path says what belongs, in any thread.

Following the work into other threads had been [built and removed](../whose-transaction-it-is.md).

The cost is that programs which used a transaction must change.

## Test

`test_a_failure_delivers_none_of_them_and_names_where_they_are` and `test_a_transaction_fails_at_once_and_names_its_replacement`, in `python/tests/test_deliveries.py`.
