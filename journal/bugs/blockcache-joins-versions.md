# A new fsspec let one open file join two versions

Area: python. State: fixed.

## Found by

Two Python tests, which failed on a fresh machine once fsspec 2027.1 was out.

## How it showed

A file with `cache_type="blockcache"` gave 1 MiB of one version and 3 MiB of the next, with no error.

## Cause

That release hands the cache a second fetcher, which calls `cat_ranges` on the file's filesystem with the file's path. A path gets the newest version.

## Fix

fsspec has two ways to a file's bytes: its `_fetch_range`, and its `fs`. The first always asked by hash. The file's `fs` is now a copy of the filesystem that also reads that one path by hash, so it does not matter which way a cache takes.

The first fix cleared the cache's `multi_fetcher`. It took three lines, and would have lasted until fsspec's next such attribute.
To give the file a filesystem that stays in one version was not chosen. It would freeze `file.fs` for every other path too, and fail after a `prune` although the file had not changed.

## Test

`test_no_cache_joins_two_versions` runs every cache that the installed fsspec has. `test_an_open_files_filesystem_reads_its_path_by_hash` goes round the file as a future cache might. Both are in `python/tests/test_following.py`.
