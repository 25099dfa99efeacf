# A delivery takes the name of a file that the owner has open

Area: writes. State: fixed.

## Found by

A reading of the known issues against the code.

## How it shows

The owner's program has a plate open for writing, and an artist submits that plate. The program's save then succeeds, and lands under the replaced file's hidden name.

## Cause

Only catching up asked the kernel about writers.

## Fix

A delivery that would replace or delete such a file is refused with exit code 2. The question is asked again just before the rename. A file that was opened since then stays, as when the owner has saved it, and the delivered one waits under its hidden name.

Only a writer that the kernel reports counts. If no answer counted as a writer, a receiver on NFS could take no retake. An unseen writer's save still lands under the hidden name, which notes the file's size and time so that a prune can spare it.

## Test

`a_file_that_is_open_for_writing_keeps_its_name` in `tests/cli/writes/unshared.rs`. A test in `replacing.rs` expected a retake to pass beside an open file. Its writer is now one that the kernel does not report.
