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

Taking the oldest listing where none fits was built, and the script passed. But the sound job `ls; cat f.1` after a retake then failed its check, in `unmount_fails_a_job_that_took_a_sequences_length_from_another_version`. So it was taken back.

## Test

`scripts/known-bugs/assorted/check-misses-a-skipped-last-frame.py` is expected to fail.
