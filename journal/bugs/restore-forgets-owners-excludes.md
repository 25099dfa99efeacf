# A restore forgot that an owner's excludes were unknown

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools, in two ways.

## How it showed

A co-owner excluded a folder after the backup, and the restore did not trust it. The other owner's next `share` published that folder.
And a sole owner's later exclude did not hold for an owner that was added after the restore.

## Cause

The [marks of doubt](../doubtful-excludes.md) were made by the first `share`, for the owners of that moment, and only while the newest version was unconfirmed.
A dropped owner got none. Nor did a sole owner, whose `serve` confirms the version without handing in its patterns.

## Fix

The restore itself marks every owner in the backup. The cost: after a restore that drops an owner, the share's new names need `--allow-exposure` once.

## Test

`restore::the_exclude_of_an_owner_that_a_restore_drops_stays_in_doubt` and `a_sole_owners_exclude_holds_for_an_owner_that_is_added_after_a_restore` in `tests/cli`.
