# After a restore by release 0.6 and an upgrade, the only owner's later folder is refused

Area: restore. State: fixed.

## Found by

An independent tester of the fixes to links, restores and grantors.

## How it showed

Release 0.6 restores a group, which is upgraded before a share is shared again. The only owner's folder is later than the backup, but `share` exits with 2 and says that it would undo changes. Add `--allow-revert`.

docs/publishing.md says that such a folder goes on "as if there had been no restore". The error's first advice is to fetch the older files. Release 0.6 and the build before 30f45cc4 pass. [That fix](group-restored-by-0-6-compares-bare-numbers.md) records the cost, but the manual and the changelog do not.

## Cause

`folders_version` needs the group that was backed up, and release 0.6 recorded none.

## Fix

At first none was built. The home's library has the backup's root among the versions that this folder published. That could stand in for the group. The fix stays, since the bug that it ended undid confirmed work with exit 0. The manual now has the step.

It was built later. Where the group has no ancestors, the folder counts as later if its version is the last that the home has had, the home has the backup's version too, and its number is no lower. The bare numbers of the earlier bug never decide alone: a folder from before two restores is not the home's last.

## Test

`in_a_group_that_release_0_6_restored_only_the_homes_last_version_is_later` in `crates/content/tests/content/publishing.rs`. The bug's script, with release 0.6, showed it on 0.7 and passes.
