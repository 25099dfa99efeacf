# fsspec's `generic` left refused files out of `cat`

Area: python. State: fixed.

## Found by

An independent tester of the fixes to reading.

## How it showed

With a count of 8, `cat` of 20 paths with `on_error="omit"` gave 8 files and no error.

## Cause

`generic` has its own `cat`, which drops every error.

## Fix

It passes through the same check as the `cat` of an archive, which raises a refusal.

## Test

`test_the_generic_filesystem_takes_no_refusal_for_absence` in `python/tests/test_libraries.py`.
