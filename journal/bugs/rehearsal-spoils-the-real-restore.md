# A folder that was last shared in a rehearsal is refused after a real restore

Area: restore. State: fixed.

## Found by

An independent tester of the fixes to restores and grantors.

## How it showed

A folder is shared in a rehearsal of an older backup. The group is then restored from a later backup, all of which the folder has. Its `share --path` exits 2 until `--allow-revert`.

In release 0.6 too: yes.

## Cause

docs/backups.md: a folder keeps its record for each group. `return_to_group` brings a kept record back only for the same group, and not for one that is restored from it, so `folders_version` sees the rehearsal's history. 3 of 3. 24d3a2c0 refuses every first `--path`, and so does 0.6.

## Fix

If the folder's record is a third group's and does not show the backup's version, the first `share` goes back to the record that was kept for the backed-up group, if that one shows it. The third group may have been a real restore of an older backup, so its `--exclude` patterns are carried over.

## Test

`a_real_restore_goes_by_the_record_from_before_the_rehearsal` in `tests/cli/restore/rehearsals.rs`.
