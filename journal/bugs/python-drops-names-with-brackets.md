# Python left out names with brackets

Area: python. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

`get` and `cat` of the names that `glob` had given left out `take [2].mov`, with no error. A mapping gave the bytes of `take 2.mov` for it.

## Cause

As in fsspec, every path with `[`, `*` or `?` was a pattern.

## Fix

A name that exists comes first, as it does for `--path`. That goes for each folder on the way too, since a tester of the first fix got `take 2/b` for a missing `take [2]/b`. One function decides that for `get`, `cat`, mappings and the layers. The cost is one question to the gateway for each pattern.

## Test

`test_a_name_that_exists_is_not_taken_for_a_pattern` in `python/tests/test_copies.py`.
