# In a group that release 0.6 restored, a stale folder undoes later work

Area: restore. State: fixed.

## Found by

It was in the known issues, with no script.

## How it showed

A folder publishes versions 2 to 4, which a restore loses. Another folder publishes version 2 of the new group, and release 0.6 restores that group too. After the upgrade, the first folder's `share` exits with 0 and undoes the other's edit.

## Cause

That release recorded no group for its backup. `folders_version` then guessed that it was the folder's own, and took version 4 for later than version 2.

## Fix

The guess is gone. With no such record, no folder counts as later than the backup, so each is compared file by file. If release 0.6 restored a group and a share was not shared again before the upgrade, a folder that really is later can need `--allow-revert`.

In such a group [an ended exclude](restore-revives-an-exclude-of-0-6.md) takes no file out unasked either. That is from reading the code.

## Test

`after_a_restore_by_release_0_6_no_folder_counts_as_later_by_its_number` in `crates/content/tests/content/publishing.rs`. A script with release 0.6 itself failed before the fix and passed after it.
