# A failed transaction delivers the files of its slower tasks

Area: python. State: fixed.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A transaction gives several tasks to a `ThreadPoolExecutor`, and one of them raises. The exception ends the transaction while the others are running or queued. Each of those then delivers its file, so readers get part of the batch.

docs/python.md says that a transaction holds back its tasks' files, and delivers nothing after an exception. A plain thread does the same.

In release 0.6 too: yes.

## Cause

A task inherits the transaction, but `_current` passes over one that has ended, whether it was committed or cancelled.

## Fix

`fs.transaction` now raises at its start, and [a batch is a folder](../a-batch-is-a-folder.md). A plain file has the folder's name once the block has ended, so a late task fails, even if it makes its own folders.

The cost is that programs which used a transaction must change.

## Test

`test_a_late_worker_fails_even_if_it_makes_its_folders` and `test_a_transaction_fails_at_once_and_names_its_replacement`, in `python/tests/test_deliveries.py`.
