# A pattern with one match lost that folder's name

Area: python. State: fixed.

## Found by

An independent tester of the fixes to deliveries. No release had it.

## How it showed

`put("renders/*")` put one shot's frames straight into the target, and the next shot's replaced them.

## Cause

The package had taken on fsspec's rule of a common prefix.

## Fix

That was undone. See [the rule](../what-a-program-meant.md).

## Test

`KEEP_THEIR_FOLDERS` in `python/tests/test_putting.py`.
