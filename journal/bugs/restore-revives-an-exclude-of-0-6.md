# A restore revives an exclude that had ended under release 0.6

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

One owner excluded a folder under release 0.6, and another ended that exclude and published files there. The group is upgraded, backed up and restored before the first owner has shared again. That owner's unchanged `share` then deletes those files from the share, names them, and exits with 0.

docs/excludes.md says that a home hands in only the patterns "that are not older than the backup". The known issues admit this only for a group that release 0.6 restored. In release 0.6 too: yes, with no note.

## Cause

[The earlier fix](restore-revives-ended-exclude.md) goes by the number in `excludes-SHARE.json`, and release 0.6 kept none. `Share::rules` takes a missing number for the latest, so the pattern is handed in. The question in `late_excludes.rs` is not asked, since the share still waits for this owner. 3 of 3 with release 0.6 itself, and once more with the owners in the other order.

## Fix

`share` asks that question also if the home's patterns have no number. So it exits with 2 before such a pattern takes a published file out, and names both answers. It also asks about an exclude of release 0.6 that really is later than the backup.

An ended pattern that matches no published file still returns.

## Test

`an_exclude_of_release_0_6_takes_no_file_out_of_a_restored_share_unasked` in `tests/cli/restore/sharing_again.rs`. The tester's script passed with release 0.6 itself.
