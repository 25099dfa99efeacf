# zarr 2 still read zeros, or no attributes, at a refusal

## Found by

An independent tester of the clients. The tester's script was lost, so it was reproduced from a summary.

## How it showed

With zarr 2.18.7 and a count that ran out, a scalar array read as 0. [An earlier fix](zarr2-gives-zeros.md) covered only chunks that are read together.

## Cause

`FSStore.__getitem__` takes every `OSError` for a missing key, and `listdir` for an empty folder.

## Fix

A refusal that would reach one of those two is raised as a `RuntimeError`. The package knows that from the stack.

## Test

`test_zarr_2_takes_no_refusal_for_a_missing_chunk` in `python/tests/test_libraries.py`. It has a stand-in for zarr's few lines. The real zarr was run once at 16 counts, bare and under each layer, and gave right data or raised.

## Tried and dropped

A mapping of our own is never used, as `fsspec.get_mapper` makes its own. Refusals that are no `OSError` would break every program that follows the manual.

Under `reference://`, `getitems(on_error="omit")` still leaves out refused keys. Raising from `cat_ranges` when the stack shows a mapping did not work there, and was taken out. With `"return"`, which zarr 2.18 uses, fsspec's code gives a `RuntimeError` of its own.
