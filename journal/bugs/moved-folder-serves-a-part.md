# A folder on a new disk served only the path that it had shared

Area: publishing. State: fixed.

## Found by

[A trial of the rule of publishing](../trying-publishing.md), before its release.

## How it showed

After `mv` to another disk, `share --path` exited 0, and no file outside that path could be read.

## Cause

A moved file was known only by its inode and times.

## Fix

A file that has gone from its old place is served from the new one if its size and date are the same. Each read is verified anyway.

## Test

`job_folders::a_folder_that_was_moved_to_another_disk_serves_all_after_it_has_shared_a_part` in `tests/cli`.
