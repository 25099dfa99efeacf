# A failed transaction delivers a pyarrow dataset

Area: python. State: open.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A program with one thread called `write_to_dataset` in a transaction that then failed. The file was delivered, and replaced a confirmed one. Release 0.6 held it back.

## Cause

Since [an earlier fix](transaction-cancels-anothers-write.md), a transaction holds only its own thread's files. pyarrow writes from threads of its own.

## Fix

None has been tried.

## Test

`scripts/known-bugs/writes/failed-transaction-delivers-a-dataset.py` shows it. It needs pyarrow, so CI does not play it.
