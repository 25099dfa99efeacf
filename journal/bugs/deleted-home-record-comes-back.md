# A store's record of its home comes back if it is deleted before the mirror starts

Area: restore. State: fixed.

## Found by

An independent tester of the fixes to links, restores and grantors.

## How it showed

A mirror with a linked store has its home put back from a backup, and the group is restored. The operator deletes `.countdown-store/home`, and then starts the mirror. It writes the file again and fails, so `share --wait` exits with 6 until the file is deleted once more.

docs/backups.md names that deletion as the one more step of such a restore, and does not say that the mirror must have started first. Release 0.6 and the build before 95e373cd pass.

## Cause

`review_one` calls `record_former_group` at the home's first contact with the new group. It cannot tell a deleted record from a store of release 0.6.

## Fix

[A store belongs to one group for good](../stores-outside-a-home.md#a-store-belongs-to-one-group-for-good), and no home is recorded. The old group's store must be deleted by hand.

## Test

`a_store_of_release_0_6_stays_with_its_group` in `tests/cli/restore/rehearsals.rs`.
