# A failed transaction delivers what its workers wrote by URL

Area: python. State: open.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A transaction's worker thread writes with `fsspec.open(URL)` or `df.to_parquet(URL)`. The transaction fails, and the file has been delivered.

In release 0.6 too: yes, as on a local disk.

## Cause

A URL gives each thread a filesystem object of its own, and a transaction belongs to one object.

## Fix

Following the work into other threads [was built and removed](../whose-transaction-it-is.md). One object for all would let a failure drop the files of unrelated code.

The failure's warning now names each such file. Hand the workers the filesystem object.

An asyncio task's files escaped too, while each task had an object of its own. That was undone, and the row `tasks` tests it.

## Test

`test_a_transaction_holds_what_its_workers_write_by_url` in `python/tests/test_transactions.py` is expected to fail.
