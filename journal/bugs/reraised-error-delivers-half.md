# An exception that was raised again delivered half a file

Area: python. State: fixed.

## Found by

An independent tester of writes.

## How it showed

The file was opened in an `except` block, and a bare `raise` left its `with`.

## Cause

The close ignored the exception that was being handled at the open.

## Fix

It also counts the `with` blocks that are failing. See [the rule](../what-a-program-meant.md).

## Test

`test_just_the_clean_closes_deliver` in `python/tests/test_closing.py`.
