# After a real restore, a dismissed mirror is refused its own linked store

Area: restore. State: fixed.

## Found by

An independent tester of the fixes to links, restores and grantors.

## How it showed

A mirror with a linked store is dismissed, and its home is then moved or upgraded from release 0.6. It serves in the old group, which is later lost and restored. `mirror add` exits with 6 until `.countdown-store/home` is deleted in the store.

docs/backups.md asks for that step only if the home "has not served since". Release 0.6 and the build before 95e373cd pass. A mirror that a restore did not trust is refused in the same way if its home moves before it is appointed again.

## Cause

Only `Holding::prepare` and the review of claims call `record_home`, and neither runs for a dismissed mirror. Its store keeps the old inode, or has no record, so only the group decides.

## Fix

[A store belongs to one group for good](../stores-outside-a-home.md#a-store-belongs-to-one-group-for-good), and no home is recorded. The old group's store must be deleted by hand.

## Test

`a_dismissed_mirror_whose_home_was_put_back_uses_its_files_after_a_restore` in `tests/cli/restore/rehearsals.rs`.
