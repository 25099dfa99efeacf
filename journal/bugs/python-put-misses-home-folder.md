# `put` did not expand `~`

Area: python. State: fixed.

## Found by

An independent tester of what release 0.6 assumes about other software.

## How it showed

It raised `FileNotFoundError`.

## Cause

The package read sources in its own way.

## Fix

It reads them with fsspec's functions. See [the rule](../what-a-program-meant.md).

## Test

`test_each_source_goes_where_the_local_filesystem_puts_it` in `python/tests/test_putting.py`.
