# fsspec's rsync returned without the files that were refused

Area: python. State: fixed.

## Found by

A reading of the manual, which stated it as a limit.

## How it showed

With fsspec before 2027.1, `fsspec.generic.rsync` of ten files under a count of six returned as a success. So did a generic `copy` to a name that is taken.

## Cause

`copy_file_op` ignored every error by default. fsspec 2027.1 raises.

## Fix

The plan was to require 2027.1. It exists, and its source bears the claim out. But it needs Python 3.11, so the package would no longer install on 3.10, nor beside any library that pins an earlier fsspec.

So the package wraps `copy_file_op` in those releases, as it wraps other calls of `generic`. A copy from or to Countdown raises where it would have ignored. `generic` finds that function only after it has made both filesystems, so this holds in the call that first imports `countdown` too.

The cost is that `on_error="ignore"` raises for a missing file too, in those releases.

## Test

`test_rsync_raises_a_refusal` and the two tests after it, in `python/tests/test_libraries.py`. They also run with the oldest fsspec that is allowed.
