# A watch of the old folder undid the work in the new one

Area: watching. State: fixed.

**The fix below was replaced by [a folder's record](../a-folders-record.md), and its tests were rewritten.**

## Found by

An independent tester of a studio's week.

## How it showed

A project was copied to a new disk and shared from there. The old folder's watch still ran, and at its next event published the whole old folder.

## Cause

Nothing was compared while the same device had published the newest version.

## Fix

Each folder has a base of its own, and a watch goes by that. If it would undo what its device published from another folder, it exits 2. So does a new watch of the old folder,
as a supervisor would start one. See [bases](../bases.md).

## Test

`reverts::a_watch_of_the_old_folder_ends_rather_than_undo_the_new_one`, `reverts::two_folders_of_one_device_may_each_watch_their_own_paths` in `tests/cli`.

## Tried and dropped

Ending a watch as soon as any other folder publishes was considered. It would have stopped two watches on one device that each have their own `--path`.
