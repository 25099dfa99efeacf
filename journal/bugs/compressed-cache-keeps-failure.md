# A cache that unpacks kept an empty file after a refusal

Area: python. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

Under `simplecache` or `filecache` with `compression`, a read was refused. After a top-up the file read as 0 bytes.

## Cause

fsspec unpacks straight to the cached name. `filecache` also records an entry as current before it fetches, so a refused refresh made the outdated file current.

## Fix

[The package fills those layers itself](../python-layers.md). It unpacks to a working name, and records the entry last.

## Test

`test_a_cache_that_unpacks_keeps_nothing_of_a_refused_read` and `test_a_refused_refresh_does_not_make_a_cached_file_current` in `python/tests/test_libraries.py`.
