# One `cat_ranges`, or one file under `blockcache::`, mixed two versions

Area: python. State: fixed.

## Found by

An independent tester of the connectors.

## How it showed

Under a following capability, with a publication meanwhile, it gave 2 old and 6 new blocks and no error.

## Cause

Each range opened the path anew. fsspec's block cache fetches through `cat_ranges` by path, past the hash that the open file holds.

## Fix

Every call stays in one version: see [the rule](../one-version-for-a-call.md). The block cache now fetches through the open file. One that keeps blocks on disk is refused under a following capability: it files them by path, and a later open cannot tell which version they were.

## Test

`python/tests/test_every_way.py`, `test_a_new_version_at_any_step_is_not_mixed_in` and `test_a_cache_of_blocks_by_path_is_refused_only_where_versions_could_mix`.

## Tried and dropped

A file beside the cache with the hash, to clear the marks when it changes. A file that is still open in the old version shares the same mapping, and would then get new blocks.

The new test found a neighbour at once: a file with a `cache_type` is opened by a `?stat`, which the gateway did not count as opening it. A version that came before the first read gave `ReplacedError` although a mirror had the bytes. Such a file now keeps the version of its `?stat`.
