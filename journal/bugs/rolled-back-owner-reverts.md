# An owner that was put back to a snapshot undid all since

Area: publishing. State: fixed.

**The fix below was replaced by [a folder's record](../a-folders-record.md), and its tests were rewritten.**

## Found by

An independent tester of publishing.

## How it showed

An owner's home and folder were put back to the night before, and its watch started. That device had published last, so the old folder replaced another owner's work, with no word.

## Cause

Nothing was compared if the newest version's publisher had this device's name. The name was taken for proof that this home knew the version.

## Fix

A base is in step only if the last version that it records is the newest, or replaced that before a restore. Otherwise each path is compared. A home with no bases takes the newest version
for its own only if its library has that, or if the share has no other owner. See [bases](../bases.md).

## Test

`reverts::a_home_that_was_put_back_does_not_undo_what_came_since` in `tests/cli`. It puts back the folder and its bases, and the tester's script the whole home.
