# A private job delivers the half frame of a killed helper

Area: writes. State: fixed.

## Found by

An independent tester of [private views](../a-private-view.md).

## How it showed

Under `run --private --output`, a `--helper` had a frame open after the command had ended, and was killed. In 5 of 25 such jobs, half of the frame was delivered, with exit 0. Without `--private` none of 24 was.

## Cause

A dying process closes its files before its parent can see that it has ended. A look in between finds no open file and no failed process. That moment is short, but the last process of a private view also takes the overlay down in it.

## Fix

While a file was open at the last look, and a leftover that may have written it is exiting, `run` waits for that one's end before it judges. Then 0 of 64 jobs delivered, beside 11 of 32 without the fix. A leftover that the kernel never lets end now holds `run` until a signal.

## Test

`a_helper_that_is_killed_amid_its_file_fails_a_private_job` in `tests/cli/run_output.rs`. Without the fix it failed in 4 of 6 runs.
