# A second listing hid a mixed job from `unmount --check`

Area: mount. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

A job listed 3 frames, a retake of 6 arrived, and another program ran `ls` there. The job read half of the retake, and the check exited 0.

## Cause

The mount kept only a folder's latest listing. In the same way, any program's `stat` of a frame erased the record that it had been missing.

## Fix

The mount keeps each differing listing of a sequence, up to 64. The one that counts is the latest that ends where the opened frames do, or else the latest of all. A frame that was missing and has been seen since still counts if it follows the last one that was opened. See `mount/src/sequences.rs`.

Two other rules were rejected by argument. Going by the process fails for `for f in $(ls)`, where one process lists and others read. Counting every listing fails each job that lists, waits for a retake, lists again and reads a part.

## Test

Seven new rows in `one_version::unmount_fails_a_job_that_took_a_sequences_length_from_another_version` in `tests/cli`.

## Cost

A job that knew the retake, and read just as far as the old take went, now fails the check. A job that went by the old listing but skipped its last frame still passes, if another program listed the retake. The mount sees the same calls as from a sound job.
