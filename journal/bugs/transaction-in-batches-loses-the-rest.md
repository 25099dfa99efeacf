# A block that commits in batches loses its last batch, and all later writes

Area: Python. State: open.

## Found by

An independent tester of the clients and connectors.

## How it showed

Inside `with fs.transaction as t`, a job commits a batch with `t.complete()` and goes on with `t.start()`. The end of the block does not deliver the last batch, and writes after the block are lost too. The job exits with 0.

docs/python.md: a transaction delivers its files when it ends, and a call returns once its files are published (R45). In release 0.6 too: no, it raises `AttributeError`.

## Cause

`Transaction.__exit__` returns at once if its own batch has ended, so the batch that was started inside the block stays open for good.

## Fix

None has been tried.

## Test

`scripts/known-bugs/clients/transaction-in-batches-loses-the-rest.py` is expected to fail.
