# A store that a rehearsal made is in the real mirror's way

Area: restore. State: fixed.

## Found by

An independent tester of the fixes to links, restores and grantors.

## How it showed

A mirror's `HOME/mirrors` is a link, and a copy of its home first mirrors a share in a rehearsal. The rehearsal's homes are deleted. The real group's `mirror add` of that share then exits with 6 until `.countdown-store/home` is deleted in the store.

docs/backups.md says that the copy changes nothing in the stores, and names that deletion only for a real restore. Release 0.6 and the build before 95e373cd pass.

## Cause

The copy may make a new store behind the link, which records the rehearsal's group. Since 95e373cd that group keeps the store though its home is gone.

## Fix

[A store belongs to one group for good](../stores-outside-a-home.md#a-store-belongs-to-one-group-for-good). The real group makes its own, and names the rehearsal's.

## Test

`a_store_that_a_rehearsal_has_made_first_is_not_in_the_real_mirrors_way` in `tests/cli/restore/rehearsals.rs`.
