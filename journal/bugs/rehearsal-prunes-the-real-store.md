# A rehearsal's `prune` or `unshare` deletes the real mirror's files

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

The administrator's device is a mirror whose `HOME/mirrors` is a link to another disk, and a restore is rehearsed in a `cp -a` of that home. A `prune` in the rehearsal exits 0, and deletes the only copy of a version that the real group has granted. An `unshare` there deletes the whole real store.

docs/backups.md advises that copy, and docs/mirrors.md that link. No second `serve` runs. The real grant's reads exit 6 for good, against S15 and M1, and the real `mirror list` still says `complete`. In release 0.6 too: yes.

## Cause

Both homes lead to one store. A store is told from another device's, but not from another group's, and the copy has the same key. Once the copy has published, `free_here` in `src/commands/prune.rs` deletes by the rehearsal's ledger, which has no grants. Its lock is in the home, and not in the store that the real `serve` is using.

## Fix

A store outside a home records that home's path in `.countdown-store/home`. While that home leads to the store, a home of another group treats the store as another device's: it deletes nothing there, and refuses to copy into it. A real restore moves the recorded home itself, so it needs no further step.

Recording the group was weighed and dropped, since a real restore changes the group just as a rehearsal does. Refusing the link in `grantor restore` would miss the homes that get `group.json` by hand.

Stores of release 0.6, and rehearsals on another machine, [were mended later](rehearsal-prunes-a-store-with-no-known-home.md). A real restore in a copy of a home, with the first left in place, needs that file deleted, as `mirror list` says.

## Test

`a_store_behind_a_link_obeys_only_the_group_of_its_own_home` in `tests/cli/restore/rehearsals.rs`.
