# A block that commits in batches loses its last batch, and all later writes

Area: python. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

Inside `with fs.transaction as t`, a job commits a batch with `t.complete()` and goes on with `t.start()`. The end of the block does not deliver the last batch, and writes after the block are lost too. The job exits with 0.

docs/python.md: a transaction delivers its files when it ends, and a call returns once its files are published (R45). In release 0.6 too: no, it raises `AttributeError`.

## Cause

`Transaction.__exit__` returns at once if its own batch has ended, so the batch that was started inside the block stays open for good.

## Fix

The transaction object holds its files, so its block ends whichever start is the latest. See [the rule](../whose-transaction-it-is.md).

## Test

`test_a_block_may_commit_and_start_again` in `python/tests/test_transactions.py`.
