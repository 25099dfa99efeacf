# `open_files` and transactions under `simplecache` crashed

Area: python. State: fixed.

## Found by

An independent tester of writes.

## How it showed

Both raised `AttributeError`, and delivered nothing.

## Cause

fsspec's layer expected its own temporary files, and got ours.

## Fix

The layer opens each file in the ordinary way, and uses the transaction of the filesystem below. See [the rule](../what-a-program-meant.md).

## Test

`test_just_the_clean_closes_deliver` in `python/tests/test_closing.py`. Also `test_a_transaction_delivers_nothing_unless_all_is_whole` in `python/tests/test_closing.py`.
