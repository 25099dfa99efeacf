# A copy of the main folder undoes that folder's later fix

Area: publishing. State: fixed.

## Found by

An independent tester of the last fixes, at ff09c4dc.

## How it showed

A job's folder was made with `cp -a`. The main folder then published a fix, and `share --path` from the copy took it back, with exit 0. Files that were added later are deleted too. Release 0.4 does the same.

## Cause

A folder that was never read gets the device's base, and `Unread::undone` guards only jobs' work.

## Fix

Each folder holds [a record of what it has seen](../a-folders-record.md), and publishes only its difference from that. The copy has the record of the day it was made, so its stale plate is no change.

## Test

`job_folders::a_job_in_a_copy_of_the_main_folder_leaves_a_later_fix` in `tests/cli`.
