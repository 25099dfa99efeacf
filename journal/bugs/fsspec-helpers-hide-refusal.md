# Two of fsspec's helpers ignore every error

Area: python. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

When the count ran out, `fsspec.generic.rsync` returned with 5 of 10 files. A mapping over `zip::countdown://` with `on_error="omit"` left out the refused keys.

## Cause

Both catch `Exception` around the read, in code that never asks the filesystem below. `rsync` does so by default.

## Fix

At first none. Only an exception that is no `Exception` would pass, and that would also pass every program's own handlers. The other way is to replace fsspec's functions for all filesystems, which [has brought bugs](../python-layers.md).

A second look found nothing new. With fsspec 2024.12 and 2026.9, `rsync` also returned with 3 files of 4 from fsspec's memory filesystem when one read raised, and raised with `on_error="raise"`.
To fetch every file while `rsync` lists them would spend the count of each program that calls `find`. Under `zip::` Countdown sees only reads of one open file, and the caller has asked for errors to be left out.

zarr 2 over an archive [is mended](zarr2-swallows-refusal.md).

A third look mended the mapping. The errors are caught in the archive's `cat`, which returns them as values. `_wrappers.py` wraps that one method, and raises any value that is one of Countdown's own exceptions. Archives over other filesystems behave as before.

## Test

fsspec 2027.1 mended its `rsync`. `test_rsync_raises_a_refusal` in `python/tests/test_libraries.py` checks that, and `on_error="raise"` on older ones.
`test_a_mapping_over_an_archive_raises_a_refusal` checks the mapping, with each `on_error`.
