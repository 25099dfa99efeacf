# After a restore, a folder's old version numbers bring back a withdrawn file

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A folder publishes several versions after a backup. In the restored group another owner shares first, and withdraws a file. The first folder excludes that file and ends the exclude, and its `share` exits 0 and publishes the file again.

An `unshare` in place of the exclude does the same, and also undoes the other owner's edits. docs/publishing.md says that `share` refuses such bytes, also "after an `unshare` or a restore". In release 0.6 too: no, for the exclude.

## Cause

The folder's rows keep the `seen_in` of the lost group, and the restored group gives those numbers to new versions. `Recorded::lapsed` makes an unsure row of another group a lapsed one, whose number `has_seen` trusts. After an `unshare`, `gathering.rs` lowers the number only to the next version's, which is still later than every withdrawal. This is from reading the code. With a backup that has all the versions, the bug does not show.

## Fix

Once the restored share has gone on, a row from before the restore counts as having seen no later version than the backup's. At first that also made such a row lapse after an `unshare`, which published a file that had been refused. The random test of promises showed it.

## Test

`nor_has_a_folder_seen_the_versions_that_a_restored_group_gives_its_numbers_to` in `tests/cli/withdrawn_files.rs`.
