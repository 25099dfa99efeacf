# A write with a keyword escaped its transaction

Area: python. State: open.

## Found by

An independent tester of the clients and connectors.

## How it showed

Inside `with fs.transaction`, `fsspec.open(url, "wb", replace=True)` delivered at once. The transaction failed, and the confirmed take stayed replaced.

## Cause

The keyword is an option of the filesystem, so fsspec made another object.

## Fix

An object with a write's keywords was made to share the transactions of the object without them. Then one's rollback [deleted the other's closed file](own-object-cancels-anothers-write.md), which release 0.6 delivers. That loss is worse, so it was undone. `fsspec.open` and a program that wants a second object ask for it by the same call.

The failure's warning names the file. Call `fs.open(path, "wb", replace=True)` instead. See [the rule](../whose-transaction-it-is.md).

## Test

`test_a_transaction_holds_a_write_by_url_with_a_keyword` in `python/tests/test_transactions.py` is expected to fail.
