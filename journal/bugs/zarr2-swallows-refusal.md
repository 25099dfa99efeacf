# zarr 2 still read zeros, or no attributes, at a refusal

Area: python. State: fixed.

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

## Under `reference://`

`getitems(on_error="omit")` left out refused keys. It calls `cat_ranges` with no `on_error`, in another thread, so a look at the stack found nothing.
`cat_ranges` now returns a refusal in its list only if it is asked to. Otherwise it raises a `RuntimeError`, as zarr 2 above it would swallow an `OSError`.
The test is `test_a_mapping_of_references_omits_no_refused_key`.

## In an archive

Over `zip::countdown://`, fsspec's own `cat` returns the refusal in its result, and zarr 2 dropped it there too. An independent tester of the clients found that. `getitems` now also gets a `RuntimeError`.
