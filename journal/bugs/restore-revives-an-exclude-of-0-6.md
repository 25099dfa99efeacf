# A restore revives an exclude that had ended under release 0.6

Area: restore. State: open.

## Found by

An independent tester of the operator's tools.

## How it showed

One owner excluded a folder under release 0.6, and another ended that exclude and published files there. The group is upgraded, backed up and restored before the first owner has shared again. That owner's unchanged `share` then deletes those files from the share, names them, and exits with 0.

docs/excludes.md says that a home hands in only the patterns "that are not older than the backup". The known issues admit this only for a group that release 0.6 restored. In release 0.6 too: yes, with no note.

## Cause

[The earlier fix](restore-revives-ended-exclude.md) goes by the number in `excludes-SHARE.json`, and release 0.6 kept none. `Share::rules` takes a missing number for the latest, so the pattern is handed in. The question in `late_excludes.rs` is not asked, since the share still waits for this owner. 3 of 3 with release 0.6 itself, and once more with the owners in the other order.

## Fix

None yet. `share` could ask that question also where a pattern has no number.

## Test

`scripts/known-bugs/operator/restore-revives-an-exclude-of-0-6.py` is expected to fail. It takes the number out of the home, unless `RELEASE_0_6` names that program.
