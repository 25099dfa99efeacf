# After a restore and a prune, `--allow-revert` deletes files that the folder never had

Area: restore. State: fixed.

## Found by

An independent tester of the fixes to restores and grantors.

## How it showed

A job added frames before and after the backup, and the backup's version was pruned. After the restore, the main folder was shared with `--allow-revert` alone. It exited 0 and named nothing, and all the frames had left the share.

## Cause

[The fix for a mirror's tree](prune-after-backup-refuses-mirrors-tree.md) let any folder give up a version that could not be listed, as long as a full mirror held later work.

## Fix

Without `--delete-unseen`, the new version must have just the names of the later work. Any other folder exits 6, as it did before that fix.

## Test

`allow_revert_alone_deletes_no_unseen_file_of_a_pruned_version` in `tests/cli/restore/going_on.rs`.
