# After a restore, `serve` published a version that the backup knew to be replaced

Area: restore. State: fixed.

The fix below was replaced: [`serve` no longer confirms a share](../confirming-a-restore.md).

## Found by

An independent tester of the operator's tools.

## How it showed

A sole owner's home came back from a copy that was older than the backup. `serve` made its old version the newest. New grants read old bytes, and `prune --keep 1` deleted the backup's newest.

## Cause

`serve` confirmed whatever its library had last, with no comparison.

## Fix

It confirms the backup's newest version, or one that the group does not know if its library has the backup's newest too. Otherwise the share stays unconfirmed, and `serve` says so.

The cost: an owner that has pruned since the backup, or has gone back to an earlier version, must run `share` once.

## Test

`tests/cli/restore/later_work.rs`, `a_home_that_is_older_than_the_backup_confirms_nothing`. `no_grant_after_a_restore_gives_a_version_that_was_replaced` in `tests/cli/restore.rs` is the other side.
