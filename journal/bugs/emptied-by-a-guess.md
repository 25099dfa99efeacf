# A count of files deletes frames, or keeps some that nobody holds

Area: publishing. State: fixed.

## Found by

An independent tester of the known bugs, in release 0.6.

## How it shows

A refilled scratch folder deleted the last task's frames. A sole owner's new take left the old names in the version, and `get` exited 6.

## Cause

A folder counted as emptied by the ratio of lost to kept files, whoever held them.

## Fix

It goes by untouched files and by who holds each lost one. [The design](../emptied-by-facts.md) has the options.

## Test

In `tests/cli`: `job_folders::what_a_folder_has_lost_stays_only_if_it_was_emptied_and_another_device_holds_that`.
