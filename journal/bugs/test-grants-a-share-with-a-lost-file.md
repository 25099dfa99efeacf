# A test granted a whole share that had lost a file

Area: testing. State: fixed.

## Found by

CI.

## How it showed

In `knowing_a_file_that_the_receivers_folder_lacks_gives_no_right_to_replace_it`, `grant` once exited 6: no peer held all of version 4.

## Cause

That was true, as the test had moved the only copy of another file away. We infer that the grant usually comes before the peer has reported the loss.

## Fix

The test reads each file back under a grant of its own path, and compares the same bytes.

## Test

That test.
