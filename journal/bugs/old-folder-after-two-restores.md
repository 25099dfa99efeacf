# A folder that missed a restore replaces the next backup's version

Area: publishing. State: fixed.

## Found by

An independent tester of the operator's tools, in release 0.6.

## How it shows

A laptop stays off through two restores. Its plain `share` undoes all work of the group in between.

## Cause

Its record counted as later than the backup, by version numbers of two different groups.

## Fix

The record's history must pass through the backup's group. [The design](../no-way-round-the-rule.md) has the options.

## Test

In `tests/cli`: `restore::sharing_again::a_folder_that_has_missed_a_restore_is_not_later_than_the_next_backup`.
