# A rehearsal's `prune` deletes the real store of a home that was moved

Area: restore. State: fixed.

## Found by

An independent tester of the late fixes.

## How it showed

A home whose `mirrors` is a link is copied to a new place, and the old one is deleted once the new one works. A restore is rehearsed in a copy of the new home, before the mirror restarts or copies another version. A `prune` there exits with 0, and deletes the only copy of a version that the real group has granted.

docs/backups.md says that the copy changes nothing in such a store. In release 0.6 too: yes.

## Cause

`FirstHome::record` keeps the old path while that still leads to the store. Once it is deleted, `find` gives no home, so any copy may take the store.

## Fix

The store also records the group, and [stays with that group](../stores-outside-a-home.md) unless the recorded home itself has moved on.

## Test

`a_store_whose_recorded_home_is_gone_stays_with_its_group` in `tests/cli/restore/rehearsals.rs`. The tester's script passed too.
