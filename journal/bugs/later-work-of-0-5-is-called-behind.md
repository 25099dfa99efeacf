# After an upgrade and a restore, an owner's later work is called outdated

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

Under 0.5 a second owner publishes a fix after the backup, and does not share between the upgrade and a restore. If the other owner shares first, its `share --wait` exits 0 with "this folder is behind", and readers get the file from before the fix.

## Cause

A base that was imported from release 0.5 counted as unsure only until any owner had shared in the restored group.

## Fix

It is unsure whenever the share comes from a backup, as a record of another group is. The folder's fix is then a conflict.

## Test

`work_of_release_0_5_that_a_restore_has_lost_is_not_called_outdated` in `crates/content/tests/content/publishing.rs`.
