# Two of fsspec's helpers ignore every error

## Found by

An independent tester of the clients.

## How it showed

When the count ran out, `fsspec.generic.rsync` returned with 5 of 10 files. A mapping over `zip::countdown://` with `on_error="omit"` left out the refused keys.

## Cause

Both catch `Exception` around the read, in code that never asks the filesystem below. `rsync` does so by default.

## Fix

None. Only an exception that is no `Exception` would pass, and that would also pass every program's own handlers. The other way is to replace fsspec's functions for all filesystems, which [has brought bugs](../python-layers.md).

zarr 2 over an archive [is mended](zarr2-swallows-refusal.md).

## Test

`scripts/known-bugs/reading/rsync-of-fsspec-hides-refusal.py` is an expected failure.
