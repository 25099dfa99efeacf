# `unmount --check` passes a job that went by an old listing and skipped its last frame

Area: mount. State: open.

## Found by

A case in the known issues that had no test.

## How it showed

A job lists three frames. A retake of five arrives, and another program lists it. The job reads the first two frames of the retake, and `unmount --check` exits 0.

## Cause

Of several listings, the opened frames decide which one the job went by. These fit neither.

## Fix

None. A sound job that lists again and reads a part makes the same calls. Going by the process fails for `for f in $(ls)`. `mount --pin` and `run` prevent it.

## Test

`scripts/known-bugs/assorted/check-misses-a-skipped-last-frame.py` is expected to fail.
