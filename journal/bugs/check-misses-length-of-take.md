# `unmount --check` missed a take whose length had changed

Area: mount. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

A job read 4 of 6 frames, a take of 4 arrived, and the job found no fifth. Another listed 3 frames, and read those of a take of 6. The check exited 0 for both.

## Cause

It recorded only the files that were opened and the links that were followed.

## Fix

It records listings and missing names too, and counts them for the sequences of which a file was opened. To count all of them would fail a job because a name that it sought in passing was added later. A later listing, or a later find of the name, replaces the earlier one, so a job may wait for a frame.

## Test

`tests/cli/one_version.rs`, `unmount_fails_a_job_that_took_a_sequences_length_from_another_version`.
