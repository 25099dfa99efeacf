# A rehearsal's `prune` or `unshare` deletes the real mirror's files

Area: restore. State: open.

## Found by

An independent tester of the operator's tools.

## How it showed

The administrator's device is a mirror whose `HOME/mirrors` is a link to another disk, and a restore is rehearsed in a `cp -a` of that home. A `prune` in the rehearsal exits 0, and deletes the only copy of a version that the real group has granted. An `unshare` there deletes the whole real store.

docs/backups.md advises that copy, and docs/mirrors.md that link. No second `serve` runs. The real grant's reads exit 6 for good, against S15 and M1, and the real `mirror list` still says `complete`. In release 0.6 too: yes.

## Cause

Both homes lead to one store. A store is told from another device's, but not from another group's, and the copy has the same key. Once the copy has published, `free_here` in `src/commands/prune.rs` deletes by the rehearsal's ledger, which has no grants. Its lock is in the home, and not in the store that the real `serve` is using.

## Fix

None has been tried.

## Test

`scripts/known-bugs/operator/rehearsal-prunes-the-real-store.py` is expected to fail.
