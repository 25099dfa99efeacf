# After a restore, a mirror with later work gave up a version that it had whole

Area: restore. State: fixed.

## Found by

Seed 8 of the random archive test.

## How it showed

A later version had the same files with other times. After a restore, the backup's newest version had no mirror, and could never be granted again.

## Cause

A mirror that waits with later work judged the backup's newest version by its files' times. Its tree had given those files the later version's.

## Fix

It judges that version as it does [any earlier one](../earlier-versions.md).

## Test

`tests/cli/restore/later_work.rs`, `a_mirror_with_later_work_still_holds_the_backups_newest_version`, which now changes a time too.
