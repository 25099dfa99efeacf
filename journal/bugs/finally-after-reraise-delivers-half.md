# A `finally` after a bare `raise` delivered half a file

Area: python. State: fixed.

## Found by

A reading of the code, when the same was mended for `with` blocks.

## How it showed

A file was opened in an `except` block. A bare `raise` cut the writing short, and a `finally` closed the file, which was delivered.

## Cause

The exception at the close was the one at the open, and only failing `with` blocks were counted.

## Fix

The close counts all running handlers, by each frame's exception table. Python 3.10 has no such table, so a later fix follows its code's jumps from each `SETUP_` instruction. On 3.10, all 11 kinds of file failed the test before that, and pass after it. CI runs one Python, so it plays that only where 3.10 is the system's.

## Test

`test_just_the_clean_closes_deliver` in `python/tests/test_closing.py` has this ending, and its clean twin.
