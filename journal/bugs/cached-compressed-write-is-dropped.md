# A compressed file under `simplecache` was never delivered

Area: python. State: fixed.

## Found by

An independent tester of writes.

## How it showed

It was closed cleanly, and there was only a warning.

## Cause

The layer's `open` was fsspec's, whose compressor leaves the file below it open.

## Fix

A layer passes every write down whole. See [the rule](../what-a-program-meant.md).

## Test

`test_just_the_clean_closes_deliver` in `python/tests/test_closing.py`.
