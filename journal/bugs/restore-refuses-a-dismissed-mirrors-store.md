# After a real restore, a dismissed mirror is refused its own linked store

Area: restore. State: open.

## Found by

An independent tester of the fixes to links, restores and grantors.

## How it showed

A mirror with a linked store is dismissed, and its home is then moved or upgraded from release 0.6. It serves in the old group, which is later lost and restored. `mirror add` exits with 6 until `.countdown-store/home` is deleted in the store.

docs/backups.md asks for that step only if the home "has not served since". Release 0.6 and the build before 95e373cd pass. A mirror that a restore did not trust is refused in the same way if its home moves before it is appointed again.

## Cause

Only `Holding::prepare` and the review of claims call `record_home`, and neither runs for a dismissed mirror. Its store keeps the old inode, or has no record, so only the group decides.

## Fix

None was built. `serve` could record its home in every store that it has a record of. [The rule](../stores-outside-a-home.md) stays, since a rehearsal could delete the only copy of a version without it, and this refusal names its way out. The manual now has the step.

## Test

`scripts/known-bugs/operator/restore-refuses-a-dismissed-mirrors-store.py` is expected to fail. If `RELEASE_0_6` names that program, it upgrades the home and does not move it.
