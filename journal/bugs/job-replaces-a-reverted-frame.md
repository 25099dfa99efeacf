# A job replaces a frame that two reverts have put back

Area: writes. State: fixed.

## Found by

An independent tester of editing.

## How it shows

An owner reverts a job's frame away, and back. The job's late retry replaces it with no `--replace`.

## Cause

A revert changes no folder. The receiver's still had the very file that the job wrote.

## Fix

Where only its having written a file lets a writer replace it, the publication asks the group for that file's trace. One that is later than the folder's row shows that the file has left and come back. The question goes beside the one that each publication asks anyway. A file that the folder has let go, and that the share has again, is nobody's own either.

## Test

`a_frame_that_two_reverts_have_put_back_is_no_longer_its_writers` in `tests/cli/writes/unshared.rs`.
