# One thread's failed transaction cancelled another's write

Area: python. State: open.

## Found by

An independent tester of the clients and connectors.

## How it showed

A thread's `pipe_file` returned while another thread had a transaction open on the same filesystem. That failed. The file was never delivered, and its writer was not told.

## Cause

fsspec keeps a transaction in the filesystem object, which all threads share.

## Fix

A failure names each file that it drops, and keeps the bytes of those that another thread closed. A later thread no longer gets an earlier one's object from fsspec's cache.

The first fix gave a transaction to its thread, which let its own workers escape. See [the rule](../whose-transaction-it-is.md).

## Test

The rows `old_and_new_threads` and `overlapping_threads` in `python/tests/test_transactions.py`.
