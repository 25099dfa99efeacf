# A restore forgets the excludes of a lost home or a new owner

Area: publishing. State: fixed.

## Found by

An independent tester of the operator's tools, in release 0.6.

## How it shows

A folder is excluded after the backup. A replacement with the same name, a home from a backup, or the first owner beside one that the backup lacks, publishes it.

## Cause

Later patterns were only in the home that gave them, and any home with that name ended its mark.

## Fix

The folder's record keeps the patterns, and the list of withdrawals says who changed the excludes. [The design](../no-way-round-the-rule.md) has the options.

## Test

In `tests/cli`: `restore::sharing_again::an_exclude_outlasts_the_home_that_made_it` and `what_an_owner_that_the_backup_lacks_withdrew_or_excluded_stays_out`.
