# A delivery's deletion or move changes who may read a file on the receiver

Area: writes. State: fixed.

## Found by

An independent tester of editing.

## How it shows

An artist deletes a folder that only the receiver's user may enter. Its files move up under hidden names, where every user reads them. And a file that she moves into a folder with its own group keeps the old group.

## Cause

Hidden files kept their modes. A move was a hard link of the old file.

## Fix

A hidden file that leaves a folder with an ACL, or one that its group or others may not enter, loses their rights. One that also has a real name keeps its mode, and so does one that the receiver's user may not change, which is logged. A move between folders that give new files different groups or ACLs sends the file anew, and pays for it.

## Test

`a_deleted_folders_files_stay_as_closed_as_it_was` and `a_moved_file_is_made_anew_only_in_a_folder_that_gives_it_another_group` in `tests/cli/editing/kinds.rs`.
