# Others ignore file stops put

Area: writes. State: fixed.

## Found by

An independent tester of the known bugs of release 0.6.

## How it showed

`put` exits 6 until the receiver's folder has another owner's new `.countdownignore`.

## Cause

The receiver needs the same file in its folder. This comes from reading the code.

## Fix

A device that lacks the text in force reads the newest version's ignore file, and takes it if it has the hash that the ledger names. A text that no version holds, as when the file lists itself, must still be copied by hand.

## Test

`a_receiver_and_a_job_obey_an_ignore_file_that_their_device_has_never_seen` in `tests/cli/excludes.rs`.
