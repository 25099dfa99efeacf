# `sys.exit(0)` in a transaction dropped its files in silence

Area: python. State: fixed.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A job closed its file in a transaction, and called `sys.exit(0)` there. It exited with 0, and delivered nothing. Release 0.6 had it too.

## Cause

`SystemExit` is an exception that prints nothing. [The fix for an open file](exit-zero-drops-a-written-file.md) did not cover transactions.

## Fix

The block raises `ValueError` if it held files, so the job fails. Delivering would be wrong: a handler of SIGTERM exits in the same way between two files.

## Test

`test_an_exit_is_no_success_if_it_drops_a_transactions_files` in `python/tests/test_transactions.py`.
