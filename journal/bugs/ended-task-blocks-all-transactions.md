# A task that fails after `start_transaction` blocks later transactions

Area: python. State: fixed.

## Found by

An independent tester of the late fixes.

## How it showed

A thread or asyncio task fails after `start_transaction`. A retry in another thread or task cannot start a transaction on that filesystem object, and gets `ValueError`.

docs/python.md says that a second start with no end between starts afresh. In release 0.6 too: no. It came with b3178f68.

## Cause

`_own_stack` compares the starter with the caller, and does not ask whether the starter still runs. By reading, the dead transaction also holds back every later write through that object.

## Fix

A start replaces another caller's start, as in fsspec, unless that is a `with` block. The replaced files' bytes are kept, and that caller's `end_transaction` raises.

Asking whether the starter still runs would miss a pool's thread, which outlives its failed job.

## Test

The rows `a_retry_in_a_task`, `retries_in_a_pool`, `overlapping_starts` and `an_overtaken_start` in `python/tests/test_transactions.py`.
