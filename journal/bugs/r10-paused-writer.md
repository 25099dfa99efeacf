# Half of another user's file was published after a pause of 4 s

Area: watching. State: fixed.

A plain `share` now [waits for the rest](../rest-or-lease.md), and its test is in `tests/cli/finished_files.rs`. A longer pause is [an open bug](reopened-file-published-half.md).

## Found by

An independent tester of the known limits.

## How it showed

A writer paused with its file open, and `share` lacked `CAP_LEASE`. It exited 0, and `cat` gave half of the bytes.

## Cause

With no answer from the kernel, a plain `share` took a file 3 s after its last write.

## Fix

Such a file must have stayed the same for 60 s. Until then `share` refuses, and names `--settle`. A pause of over 60 s still passes: see [believing a lease](../believing-a-lease.md).

## Test

`watching::another_users_file_is_not_taken_on_its_date_or_after_a_short_pause` in `tests/cli`.
