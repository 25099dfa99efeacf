# zarr 2 read zeros where the count had run out

Area: python. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

An array of ones came back with zeros in its later chunks, and no error.

## Cause

zarr asks fsspec's mapping for many keys with `on_error="omit"`. That calls `cat(on_error="return")` and drops every exception, and zarr fills missing chunks.

## Fix

`cat` applies `on_error` only to absence, and raises any other refusal. That is the rule which `exists` and `walk` already had.

## Test

`python/tests/test_every_way.py`, the way `mapper`.
