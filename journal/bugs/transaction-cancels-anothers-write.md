# One thread's failed transaction cancelled another's write

Area: python. State: open.

## Found by

An independent tester of the clients and connectors.

## How it showed

A thread's `pipe_file` returned while another thread had a transaction open on the same filesystem. That failed. The file was never delivered, and its writer was not told.

## Cause

fsspec keeps a transaction in the filesystem object, which all threads share. Its cache also gives a later thread the object of an ended one with the same number.

## Fix

A failure names each file that it drops, and keeps the bytes of those that another thread closed.

The first fix gave a transaction to its thread, which let its own workers escape. No fix can serve both, as a worker and a stranger make the same calls. See [the rule](../whose-transaction-it-is.md).

## Test

`test_a_failed_transaction_leaves_what_an_unrelated_thread_writes` in `python/tests/test_transactions.py` is expected to fail. The row `old_and_new_threads` checks the warning and the copies.
