# A rename in case deleted the only name on exFAT

Area: get. State: fixed.

## Found by

An independent tester of copies and mounts.

## How it showed

After `Final.MOV` became `final.mov`, `get --delete` deleted the file with exit 0.

## Cause

Two spellings were compared by inode number, which that driver gives by spelling.

## Fix

A name stays if a wanted one folds to it, can be looked up, and is not in the folder's listing. On such a disk the record is filed by folded path.

## Test

`copies::disks::a_name_that_changed_only_in_case_stays_on_a_disk_that_ignores_it` in `tests/cli`. It needs root and a loop device. The finder's script showed it before the fix, and not after.
