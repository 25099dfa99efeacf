# A write with a keyword escaped its transaction

Area: python. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

Inside `with fs.transaction`, `fsspec.open(url, "wb", replace=True)` delivered at once. The transaction failed, and the confirmed take stayed replaced.

## Cause

The keyword is an option of the filesystem, so fsspec made another object.

## Fix

`fs.transaction` now raises at its start, and [a batch is a folder](../a-batch-is-a-folder.md). The options belong to the delivery, and the path says what belongs.

An earlier fix had objects with a write's keywords share their transactions. One's rollback then [deleted the other's closed file](own-object-cancels-anothers-write.md), so it was undone.

The cost is that programs which used a transaction must change.

## Test

`test_a_replacement_waits_for_the_end` and `test_a_transaction_fails_at_once_and_names_its_replacement`, in `python/tests/test_deliveries.py`.
