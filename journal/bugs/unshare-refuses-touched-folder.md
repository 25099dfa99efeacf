# `unshare` said that an intact folder no longer had its files

Area: pruning. State: fixed.

## Found by

An independent tester of the operator's tools, who saw it once.

## How it showed

It exited 2 after `cp -al` of the shared folder, or after that was copied to a new disk.

## Cause

The check wanted each file's inode and times as they were, though it goes on to hash every byte.

## Fix

It wants only the size, and then the hash. It follows links to the folder first, since a link to a mirror's tree has the right bytes too. The note about withheld files, which came twice, now comes once.

## Test

`unshare_goes_by_the_bytes_of_a_folder_whose_files_were_touched` in `tests/cli/pruning/last_copies.rs`.

## Also

Twice in one run on a busy disk, a test's `unshare` was refused although another device had the copy. The messages were not kept. By reading, that device synced its whole file system
with no sign of progress, and the asker gives up on silence. It now syncs each file and folder, and reports after each.
