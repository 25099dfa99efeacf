# A failed transaction delivers the files of its slower tasks

Area: python. State: open.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A transaction gives several tasks to a `ThreadPoolExecutor`, and one of them raises. The exception ends the transaction while the others are running or queued. Each of those then delivers its file, so readers get part of the batch.

docs/python.md says that a transaction holds back its tasks' files, and delivers nothing after an exception. A plain thread does the same.

In release 0.6 too: yes.

## Cause

A task inherits the transaction, but `_current` passes over one that has ended, whether it was committed or cancelled.

## Fix

Part of it is mended. A file that is open at the failure is never delivered, and its `close` raises.

A file that is opened after the end is still delivered, as in fsspec. That call is the same as any later write through the object. Telling them apart needs [the patched threads that were removed](../whose-transaction-it-is.md). Put the pool's block inside the transaction's, so that the tasks end first.

## Test

`scripts/known-bugs/writes/failed-transaction-delivers-late-tasks.py` is expected to fail.
