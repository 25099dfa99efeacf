# A restore revives an exclude that had ended

Area: publishing. State: fixed.

## Found by

An independent tester of the operator's tools, in release 0.6.

## How it shows

A second owner shares its unchanged folder after a restore. Published files leave the share with no note.

## Cause

A home handed in every pattern that it remembered, however old.

## Fix

Patterns are remembered with their version's number, and dropped if the backup is later. Those that release 0.6 remembered have no number, and are handed in until the home has shared once. `share` [asks before they take a file out](restore-revives-an-exclude-of-0-6.md).

## Test

In `tests/cli`: `restore::sharing_again::an_exclude_that_ended_before_the_backup_stays_ended`.
