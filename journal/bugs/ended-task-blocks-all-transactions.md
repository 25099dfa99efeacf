# A task that fails after `start_transaction` blocks later transactions

Area: python. State: open.

## Found by

An independent tester of the late fixes.

## How it showed

A thread or asyncio task fails after `start_transaction`. A retry in another thread or task cannot start a transaction on that filesystem object, and gets `ValueError`.

docs/python.md says that a second start with no end between starts afresh. In release 0.6 too: no. It came with b3178f68.

## Cause

`_own_stack` compares the starter with the caller, and does not ask whether the starter still runs. By reading, the dead transaction also holds back every later write through that object.

## Fix

None yet. A start could replace a transaction whose starter has ended.

## Test

`scripts/known-bugs/writes/ended-task-blocks-all-transactions.py`. It showed in 3 of 3 runs, and its control passes.
