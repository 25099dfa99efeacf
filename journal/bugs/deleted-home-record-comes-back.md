# A store's record of its home comes back if it is deleted before the mirror starts

Area: restore. State: open.

## Found by

An independent tester of the fixes to links, restores and grantors.

## How it showed

A mirror with a linked store has its home put back from a backup, and the group is restored. The operator deletes `.countdown-store/home`, and then starts the mirror. It writes the file again and fails, so `share --wait` exits with 6 until the file is deleted once more.

docs/backups.md names that deletion as the one more step of such a restore, and does not say that the mirror must have started first. Release 0.6 and the build before 95e373cd pass.

## Cause

`review_one` calls `record_former_group` at the home's first contact with the new group. It cannot tell a deleted record from a store of release 0.6.

## Fix

None was built. The home's record of the share could say that the store has had a record. [The rule](../stores-outside-a-home.md) stays, since a rehearsal could delete the only copy of a version without it, and this refusal names its way out. The manual now has the step.

## Test

`scripts/known-bugs/operator/deleted-home-record-comes-back.py` is expected to fail.
