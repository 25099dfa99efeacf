# Python's `put` took a folder's name for a pattern

Area: python. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

`put("take [2]/*.exr", ...)` delivered the frames of `take 2`.

## Cause

The pattern's leading folders were not escaped, as they are for `get`.

## Fix

The longest leading folder that exists is taken as it stands.

## Test

`test_a_folder_that_exists_is_no_part_of_a_pattern` in `python/tests/test_putting.py`.
