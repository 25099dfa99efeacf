# A sole owner's rebuilt or moved folder is refused

Area: publishing. State: fixed.

## Found by

Independent testers of the known bugs and of the operator's tools, in release 0.6.

## How it shows

After `rsync -a --delete` of a new build, or a folder made again, `share` exited 2 or left unreadable files. So did an edit after a move off a full disk. Release 0.5 published all three.

## Cause

A lost record was rebuilt only beside an untouched file. The record that the home kept for a full disk was not found after the move.

## Fix

A whole `share` needs no untouched file, and a record names the directory whose later rows the home may have. [The design](../emptied-by-facts.md) has the options.

## Test

In `tests/cli`: `job_folders::what_a_folder_has_lost_stays_only_if_it_was_emptied_and_another_device_holds_that` and `an_edit_is_published_after_a_move_off_a_disk_that_took_no_record`.
