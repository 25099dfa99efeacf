# A dropped text file replaced a confirmed one with a part

Area: python. State: fixed.

## Found by

An independent tester of writes.

## How it showed

A job died with a file from `fsspec.open(url, "w").open()` unclosed, and its first row was published.

## Cause

The wrapper's finaliser calls `close`, which looked clean.

## Fix

A finaliser's close leaves the file open. See [the rule](../what-a-program-meant.md).

## Test

`test_just_the_clean_closes_deliver` in `python/tests/test_closing.py`.
