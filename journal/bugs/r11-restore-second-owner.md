# After a restore, a second owner published an excluded file

Area: restore. State: fixed.

## Found by

An independent tester of the known limits.

## How it showed

One owner excluded a file after the backup. After the restore the other owner published first, and a new grant read it.

## Cause

Only the first owner's home still had the pattern.

## Fix

A restored share with several owners has the same doubts as an upgraded one. See [doubtful excludes](../doubtful-excludes.md).

## Test

`restore::an_exclude_that_only_another_owner_remembers_holds_after_a_restore` in `tests/cli`.
