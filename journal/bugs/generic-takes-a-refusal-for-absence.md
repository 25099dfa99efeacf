# Generic takes a refusal for absence

Area: python. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

With the count used up, `isfile` and `isdir` of fsspec's `generic` are false, and its `walk` finds nothing.

## Cause

`generic` catches the errors, and `_layers.py` adapts only its `_open`.

## Fix

For `countdown://` paths, `_wrappers.py` passes `exists`, `isfile` and `isdir` down, and makes `walk` raise a refusal. A call that itself first imports the package is already in fsspec's own code, and still hides its refusal.

## Test

`python/tests/test_libraries.py`, `test_the_generic_filesystem_takes_no_refusal_for_absence`.
