# An old copy that `share` had never seen undid another owner's fix

Area: publishing. State: fixed.

**The fix below was replaced by [a folder's record](../a-folders-record.md), and its tests were rewritten.**

## Found by

An independent tester of publishing.

## How it showed

An owner took over another's fix and published. It then shared an old copy from a stick, with exit 0, and the newest version had the flaw again.

## Cause

A folder with no base of its own went by the device's, as a moved project should. That base had the fix.

The same mistake had a second way in. A whole `share` after the device's own `--path` version takes over others' work too, but marked no other folder as overtaken.

## Fix

Such a folder goes by [a base that has only the device's own work](../bases.md#whose-base). A renamed folder is known by its inode and time of birth, and keeps its base.

The cost: a project that is copied to another disk, and edited before it is shared from there, is refused if another owner has ever changed one of the edited files. Where owners are several, each version stores one more path of folders.

## Test

`reverts::a_folder_that_share_has_never_seen_changes_only_the_devices_own_work` and `work_that_is_taken_over_from_the_devices_own_version_is_no_licence_either` in `tests/cli`.
`a_folder_that_was_renamed_keeps_its_base` and `an_owner_may_share_its_own_path_from_a_new_folder_each_time` are the other side.

## Tried and dropped

It was first held that no fix exists, as an old copy cannot be told from a moved project. That is true, but it need not be told: both may change the device's own work, and neither another's.
