# A rehearsal in the home that a move left behind prunes the real store

Area: restore. State: open.

## Found by

An independent tester of the fixes to links, restores and grantors.

## How it showed

A mirror's `HOME/mirrors` is a link, and its home is copied to a new place and serves from there. A restore is rehearsed in the old home. Its `prune` exits with 0 and deletes the only copy of a version that the real group has granted.

docs/backups.md says to rehearse in a copy of the home, and that the copy changes nothing in such stores. Release 0.6 has it too.

## Cause

`FirstHome::record` keeps the old home's record for as long as that home leads to the store. So the store passes to the rehearsal's group with the old home, though the new one has served since. journal/stores-outside-a-home.md does not list this case.

## Fix

None was built. Naming the home that served last would give the store to a rehearsal's copy that had once served before its restore. Recording every such home would end both cases, but a real restore would then be refused while a former home exists. There was no time to test that. Delete the home that a move has left.

## Test

`scripts/known-bugs/operator/rehearsal-in-a-former-home-prunes-the-store.py` is expected to fail.
