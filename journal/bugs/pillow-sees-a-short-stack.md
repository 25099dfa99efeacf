# Pillow took a refusal for the end of a TIFF

Area: python. State: fixed.

## Found by

An independent tester of the clients and connectors. Release 0.6 has it too.

## How it showed

The count ran out in a TIFF of 4 pages. `n_frames` was 3, and nothing was raised.

## Cause

Pillow only warns of an `OSError` in a page's header, and every refusal is one.

## Fix

The remedy for [zarr 2](zarr2-swallows-refusal.md) is now a table of callers, in `_deaf_callers.py`. Pillow's reader of TIFF is in it, and gets a `RuntimeError`. A library that the table lacks can still swallow a refusal. Making refusals no `OSError` for everyone would break each program that catches `PermissionError`.

## Test

`python/tests/test_libraries.py`, `test_pillow_takes_no_refusal_for_the_last_page_of_a_tiff`. It stands in for Pillow, which the tester's script used.
