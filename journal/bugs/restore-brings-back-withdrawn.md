# The first `share` after a restore brings back withdrawn files

Area: publishing. State: fixed.

## Found by

An independent tester of the operator's tools, in release 0.6.

## How it shows

A file is withdrawn after the backup. It returns from a folder that is ahead of the backup, or stays in the backup's version when a mirror's tree is shared.

## Cause

A folder that was ahead skipped the traces, and the backup's own files were never checked.

## Fix

The first publication checks every file that it reads against the withdrawals of the lost versions. It refuses the folder's, and deletes the backup's.

## Test

In `tests/cli`: `restore::sharing_again::what_an_owner_that_the_backup_lacks_withdrew_or_excluded_stays_out` and `the_backups_version_does_not_keep_a_file_that_was_withdrawn_since`.
