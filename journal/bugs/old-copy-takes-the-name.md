# An old copy under the shared folder's name undid another owner's fix

Area: publishing. State: fixed.

**The fix below was replaced by [a folder's record](../a-folders-record.md), and its tests were rewritten.**

## Found by

An independent tester of the fixes to reading and publishing.

## How it showed

`mv show aside; mv old show; countdown share show` exited 0, and the newest version had the flaw again.

## Cause

A folder was known by its name, so the copy got [the base](../bases.md#whose-base) that had the fix.

## Fix

Once the device has taken over another owner's work, a folder with a known name and another time of birth is a stranger. The inode is not compared, as some disks change it at each mount.

The cost: a new copy that is swapped in, or that a link is turned to, is refused if it was edited first where another owner has ever made a change. On a disk that keeps no times of birth the name still decides.

## Test

`reverts::an_old_copy_does_not_get_the_base_of_the_folder_whose_name_it_takes` in `tests/cli`.
