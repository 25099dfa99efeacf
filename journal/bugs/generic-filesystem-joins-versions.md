# A file from fsspec's generic filesystem joined versions

Area: python. State: fixed.

## Found by

[A test](../testing-readers.md) that held a file open under every cache and layer while two versions were published.

## How it showed

`fsspec.filesystem("generic").open("countdown://CAP/f")` gave 5 MiB of the first version and 7 MiB of the third, with no error, under fsspec 2024.12 and 2027.1.
A first run with 4 MiB showed it only for a pickled copy, as one block held the whole file.

## Cause

That filesystem never opens the file below it. It makes fsspec's plain buffered file, which calls `cat_file` with the path for each block, and each call gets the newest version.

## Fix

For a `countdown://` path it now hands out Countdown's own file. Like the caching layers it is patched as the package is imported, since the filesystem below sees only unrelated calls of `cat_file`.
The patch calls fsspec's private `_resolve_fs`, but only for such a path, so a change there raises an error and touches no other protocol.

## Test

`test_the_generic_filesystem_joins_no_versions` in `python/tests/test_following.py`.
