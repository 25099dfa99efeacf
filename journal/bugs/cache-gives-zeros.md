# A refused read left zeros in fsspec's block caches

Area: python. State: fixed.

## Found by

An independent tester of the connectors.

## How it showed

A read through `cache_type="mmap"` or `blockcache::` met a used-up count. Repeated after a top-up, it returned 6 MiB of zeros. With `cache_storage` a new process read the same zeros from disk.

## Cause

fsspec's `MMapCache` marks blocks as held before it fetches them. Version 2024.12.0 marks them afterwards, so the bug came with a newer fsspec and no change of ours.

## Fix

`CachedFile` swaps any `MMapCache` for its own subclass, which fetches first. It does so in the setter of `cache`, because `blockcache::` puts its cache there after the file is open. Every other kind of cache is built anew after a read that raised: the `background` one kept its failed future, and raised it for ever.

## Test

`python/tests/test_every_way.py`, `test_a_refusal_at_any_step_leaves_no_trace`. It takes the kinds from fsspec's own table, and runs with the oldest and the newest fsspec.

## Tried and dropped

Undoing the marks after an exception was the first idea. But two open files of one path share the set of marks, and it is saved to disk whenever either closes, so zeros would still show in between. fsspec also marks one block past a read that ends on a boundary, and calls a file complete by counting marks.

The run with the oldest fsspec found that its `blockcache` and `background` kinds raise `ValueError` for a read that ends far past the file. Reads are now clamped.
