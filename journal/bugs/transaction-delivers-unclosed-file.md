# A transaction delivered an unclosed file

Area: python. State: fixed.

## Found by

An independent tester of writes.

## How it showed

The text was still in its wrapper, so an empty file replaced the confirmed one.

## Cause

`commit` closed the file itself.

## Fix

A transaction raises, and delivers nothing, if a file is open. See [the rule](../what-a-program-meant.md).

## Test

`test_a_transaction_delivers_nothing_unless_all_is_whole` in `python/tests/test_closing.py`.
