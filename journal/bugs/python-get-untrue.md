# Python's `get` made untrue copies unless it was a plain recursive one

Area: python. State: fixed.

## Found by

An independent tester of the connectors.

## How it showed

With a pattern or `maxdepth`, links became copies or were left out, spellings were lost, and `deep/v1/a` arrived as `a`. With two lists, a file was written elsewhere than the caller said. A named pipe as the destination was replaced by a file.

## Cause

fsspec's `get` called `get_file` for each path, which guessed its context from the folders that had been made so far. With `maxdepth` fsspec drops all folders from its list, which also shortens the common prefix that it strips.

## Fix

`_plan.py` works out every source, target and link before anything is written. A link stays one if it leads to the same place in the plan. Two sources with one target are an error. A pipe or device is written into if the caller named it, and is otherwise in the way.

## Test

`python/tests/test_copies.py`, beside fsspec's own suite for `get`.
