# Deleting a folder of the copy ended the watch

Area: get. State: fixed.

## Found by

An independent tester of copies and mounts.

## How it showed

A file was arriving in it, and the watch exited 2.

## Cause

That failure stopped all files, and any bad input ended a watch.

## Fix

A failure at one name is put off until the rest has arrived, and the watch tries again.

## Test

`copies::disks::a_watch_outlasts_the_deletion_of_a_folder_in_which_a_file_arrives` in `tests/cli`. The finder's script showed it before the fix, and not after.
