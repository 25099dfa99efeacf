# The call of fsspec's `generic` that imports `countdown` takes a refusal for absence

Area: python. State: open.

## Found by

A case in the known issues that had no test.

## How it showed

A program's first use of Countdown is `isfile` of fsspec's `generic`, under a revoked capability. The answer is false, and nothing is raised.

## Cause

The import [replaces those methods](generic-takes-a-refusal-for-absence.md), but this call is already inside the old one, which catches every error.

## Fix

The attempt raises the refusal as a `RuntimeError` if the old method is on the stack, as for zarr 2. That mends `isdir`, which catches only `OSError`. `isfile` catches every `Exception`, and `walk` catches in another thread, whose stack the read cannot see.

For those, only code that runs before the call could mend it. A `.pth` file would, but it would run at the start of every Python program in that environment.

## Test

`scripts/known-bugs/assorted/first-generic-call-hides-a-refusal.py` is expected to fail. `test_the_isdir_of_generic_that_first_imports_the_package_raises_a_refusal` in `python/tests/test_libraries.py` passes.
