# After a restore, a sole owner's `serve` can hide a later owner's work

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A share had one owner in the backup. That was off while a second owner was added and published. After the restore its `serve` confirmed the backup's version. The mirror's tree went back, `mirror list` said `complete`, and `grant` gave the old files. The later ones were in `mirrors/SHARE set aside ...`.

## Cause

Neither the backup nor that owner's home knows of the second owner.

## Fix

`serve` confirms nothing, and `mirror list` names what was set aside. See [confirming a restored share](../confirming-a-restore.md).

## Test

`the_work_of_an_owner_that_the_backup_lacks_is_named_before_and_after_it_is_set_aside` in `tests/cli/restore/later_work.rs`.
