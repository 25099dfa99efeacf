# After an upgrade, a second owner published an excluded file

Area: publishing. State: fixed.

## Found by

An independent tester of the known limits.

## How it showed

Under 0.3 one owner excluded a file. After the upgrade the other owner published first, and a new grant read it.

## Cause

Release 0.3 kept patterns in each owner's home. The first publication afterwards took its own for the share's.

## Fix

No new name is published until every owner has handed in its patterns, or one gives `--allow-exposure`. See [doubtful excludes](../doubtful-excludes.md).

## Test

`excludes::new_names_wait_until_every_owner_has_handed_in_its_excludes` in `tests/cli`.
