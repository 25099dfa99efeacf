# After a restore, a pruned version was listed as held and was granted

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A version was pruned after the backup. In the restored group `versions` showed a mirror for it, `grant --version` succeeded, and the read exited 6.

## Cause

The restored ledger kept the mirror's claims, and a mirror reported only on the newest version.

## Fix

A mirror checks each version that it is said to hold, and reports those that are gone ([the rule](../earlier-versions.md)). Until it has started, the backup's word stands, as for any mirror that is off.

## Test

`tests/cli/restore/later_work.rs`, `a_version_that_was_pruned_after_the_backup_is_not_granted`.
