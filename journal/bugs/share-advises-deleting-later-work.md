# After a restore, `share` advises deleting a mirror's only copy of later work

Area: restore. State: fixed.

## Found by

An independent tester of the fixes to restores and grantors.

## How it showed

A backup was made while a mirror had yet to hear of an `unshare`. The name was shared and mirrored again. After the restore, `share` called the mirror's folder the unshared copy and said to delete it, though it had the last copy of a frame.

## Cause

Since [a backup keeps a waiting `unshare`](restore-forgets-a-waiting-unshare.md), the note for a mirror that missed one also appears after a restore.

## Fix

After a restore, the note says that the folder may have the only copy of later work, and advises no deletion. `mirror list` is unchanged, and did not name that work for the tester.

## Test

`a_restored_group_does_not_advise_deleting_a_copy_that_may_be_later` in `tests/cli/restore/going_on.rs`.
