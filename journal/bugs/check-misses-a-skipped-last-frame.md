# `unmount --check` passes a job that went by an old listing and skipped its last frame

Area: mount. State: fixed.

## Found by

A case in the known issues that had no test.

## How it showed

A job lists three frames. A retake of five arrives, and another program lists it. The job reads the first two frames of the retake, and `unmount --check` exits 0.

## Cause

Of several listings, the opened frames decide which one the job went by. These fit neither.

## Fix

If the frames fit no listing, the job may have gone by any. So the check must pass for each.

A sound job that lists again and reads a part makes the same calls, and going by the process fails for `for f in $(ls)`. So `ls; cat f.1` now fails its check if the sequence was listed before a retake of another length. An earlier fix was taken back for that. But a check must not pass what it cannot confirm, and that job has `--pin`.

A first try asked for one version that agrees with all the listings. It failed a job that lists a growing shot twice and reads an unchanged frame, which is sound whichever listing it went by.

## Test

`unmount_fails_a_job_that_took_a_sequences_length_from_another_version` in `tests/cli/one_version.rs`. Its case `ls; cat f.1` expected 0, and now expects 7.

## Cost

The check may list the folder in each version in which the sequence had another length.
