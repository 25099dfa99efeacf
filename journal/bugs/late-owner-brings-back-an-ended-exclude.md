# After a restore, a late owner brings back an exclude that has ended

Area: publishing. State: fixed.

## Found by

The random test of promises, when another change let it reach this state.

## How it showed

An exclude is ended in the restored group, and a file that it listed is published. Another owner then shares for the first time since the restore. The file leaves the share, and is named, with exit 0.

## Cause

A home hands in the excludes that the backup may lack, even after `--allow-exposure` has ended the wait for them. This comes from reading the code.

## Fix

Once the share no longer waits for an owner's excludes, they take no file out of it unasked. `share` publishes nothing, and exits with 2 until `--exclude` or `--unexclude` answers. An exclude that lists no published file is handed in as before, even if it had ended.

Two other designs were not built. Dropping the patterns would expose the late owner's private files. Applying them to its folder alone would leave in the share, in silence, a private file that the other owner had published.

## Test

`restore::sharing_again::a_late_owner_is_asked_before_its_old_exclude_takes_a_file_out` in `tests/cli`. It replaces a script of the same story, which failed without the fix and passed with it. An old ignore file meets the same check, but has no test.
