# A store that a rehearsal made is in the real mirror's way

Area: restore. State: open.

## Found by

An independent tester of the fixes to links, restores and grantors.

## How it showed

A mirror's `HOME/mirrors` is a link, and a copy of its home first mirrors a share in a rehearsal. The rehearsal's homes are deleted. The real group's `mirror add` of that share then exits with 6 until `.countdown-store/home` is deleted in the store.

docs/backups.md says that the copy changes nothing in the stores, and names that deletion only for a real restore. Release 0.6 and the build before 95e373cd pass.

## Cause

The copy may make a new store behind the link, which records the rehearsal's group. Since 95e373cd that group keeps the store though its home is gone.

## Fix

None was built. The folder behind the link could record its home and group too, so that a copy makes no store there. [The rule](../stores-outside-a-home.md) stays, since a rehearsal could delete the only copy of a version without it, and this refusal names its way out. The manual now has the step.

## Test

`scripts/known-bugs/operator/rehearsals-store-refuses-the-real-mirror.py` is expected to fail.
