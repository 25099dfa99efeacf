# Moved folder cannot undelete

Area: publishing. State: fixed.

## Found by

An independent tester of the fixes to publishing. Those fixes brought it.

## How it showed

A sole owner moves the folder to another disk, and before the next `share` puts back a file that it had deleted. Exit 2.

## Cause

`copies::left_over` also applies when the first folder has gone, and the file is newer than the copy. This comes from reading the code.

## Fix

A file is not left over if the first folder has gone, the copy kept dates, and the file is dated after the record arrived. Times of birth alone were dropped on paper: `cp -a` may copy a leftover after the record. A file that is put back with its old date still needs `--allow-revert` in the first `share` after the move.

## Test

`a_folder_may_put_it_back_right_after_a_move_to_another_disk` in `tests/cli/withdrawn_files.rs`.
