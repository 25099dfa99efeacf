# Under a caching layer, Python's `get` made an untrue copy

Area: python. State: fixed.

## Found by

An independent tester of the clients, and a new case in the test of every way to read.

## How it showed

A link to a folder became an empty folder, a file outside the destination was overwritten through a link, and versions were mixed.

## Cause

The layers run fsspec's own `get` over `get_file`.

## Fix

[A layer over Countdown](../python-layers.md) passes `get` down. It never used the cache.

## Test

`test_a_copy_through_a_caching_layer_is_true` in `python/tests/test_copies.py`, and the way `filecache-get` in `test_every_way.py`.
