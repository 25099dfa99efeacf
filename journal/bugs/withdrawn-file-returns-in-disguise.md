# A withdrawn file returns with another mode or name, or from its owner's copy

Area: publishing. State: fixed.

## Found by

An independent tester of publishing, in release 0.6.

## How it shows

A copy from exFAT is executable. A folder that is behind renames the shot. A nightly `rsync` copy has the new record and the old file. Each published the file.

## Cause

A trace includes the executable bit, each path was judged alone, and any folder of a device could undo that device's deletion.

## Fix

Both modes are asked for, and the later trace counts. A new name is refused if the record has its bytes at a name that has gone from the folder and the share. The record names its folder, and a copy drops the deletions of files that it has.

## Test

In `tests/cli`: `withdrawn_files::it_stays_out_with_another_mode`, `it_stays_out_if_a_folder_that_is_behind_renames_it` and `it_stays_out_of_a_copy_that_has_got_the_record_of_its_deletion`.
