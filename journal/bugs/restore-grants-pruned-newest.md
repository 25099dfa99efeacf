# After a restore, the backup's newest version was granted though it had been pruned

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

`grant --version 1` exited 0 for a share with two owners, and every read exited 6.

## Cause

The ledger takes a publisher to hold the newest version, and after a restore that may be one which it has since deleted.

## Fix

If no mirror holds that version, `grant` asks the publisher, and refuses if that lacks it.

## Cost and limits

A publisher that is not serving is still believed, as at any time. The library's `grant_version` does not ask.

## Test

`the_backups_newest_version_is_granted_only_if_its_publisher_still_has_it` in `tests/cli/restore/identity.rs`.
