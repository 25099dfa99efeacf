# After a restore, a mirror could set aside work that had just been shared again

Area: restore. State: fixed.

## Found by

One failure of an existing test, under load.

## How it showed

An owner shared a copy of the mirror's later work. The mirror set its store aside all the same. Nothing was lost.

## Cause

From reading, as it was not reproduced. An attempt that had read its appointment just before the publication then found the share confirmed, and went on with the backup's version as the newest.

## Fix

The attempt goes on only if the confirmed version is the one that it has read.

## Test

None forces that order. It was `a_mirror_keeps_later_work_that_a_restored_group_does_not_know` in `tests/cli/restore.rs` that failed.
