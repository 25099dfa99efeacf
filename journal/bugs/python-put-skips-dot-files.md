# A pattern left out hidden files

Area: python. State: fixed.

## Found by

An independent tester of writes.

## How it showed

`put("store/*")` did not deliver Zarr's `.zarray`.

## Cause

The package expanded patterns with Python's `glob`.

## Fix

fsspec's local filesystem expands them. See [the rule](../what-a-program-meant.md).

## Test

`test_each_source_goes_where_the_local_filesystem_puts_it` in `python/tests/test_putting.py`.
