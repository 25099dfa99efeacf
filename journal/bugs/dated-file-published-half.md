# A growing file was published if its date was not this clock's

Area: watching. State: fixed.

## Found by

An independent tester of a studio's week.

## How it showed

Another user's copy set the file's date 5 s away after each write. `share` published 24,576 of 163,840 bytes at once.

## Cause

A file's age came from its modification time, which a writer can set, and a date in the future counted as old.

## Fix

The age comes from the time of change. One in the future counts for nothing, and on another machine's disk the file must also be seen to stand still. See [believing a lease](../believing-a-lease.md).

A test had expected another user's file with yesterday's date to be published at once. It now expects it to wait.

## Test

`finished_files::a_plain_share_waits_for_another_users_fresh_file_and_refuses_one_that_grows` in `tests/cli`.
