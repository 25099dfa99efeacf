# `unmount --check` failed a job that had waited for a frame

Area: mount. State: fixed.

## Found by

An independent tester of reads.

## How it showed

A job listed three frames, waited by name for a fourth, and read all four. The check exited 7. Release 0.6 passed it.

## Cause

The check held the job to the length that its listing had shown, although it had since opened a later frame.

## Fix

A version may have more frames at the end of a sequence than the listing showed, if the job opened them all. The mount keeps only a digest of a listing, so the check may still fail if a new name sorts among the old ones, as `f.10` does.

## Test

`tests/cli/one_version.rs`, `unmount_fails_a_job_that_took_a_sequences_length_from_another_version`.
