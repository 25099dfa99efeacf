# After a restore, a stale folder could undo another owner's fix

Area: restore. State: fixed.

## Found by

A reading of the fix for [a first `--path`](first-path-refuses-copy.md), before that was merged.

## How it showed

One owner had published every version. After a restore another published a fix, and the first shared a path of its own and then its whole folder. That exited 0, and undid the fix.

## Cause

A newest version whose number was below the device's last was taken to be the backup's, and so the device's own. The restored group gives those numbers out again.

## Fix

It counts as the device's own only if the device published it.

## Test

`restore::another_owners_version_after_a_restore_is_not_taken_for_an_earlier_one_of_this_device` in `tests/cli`.
