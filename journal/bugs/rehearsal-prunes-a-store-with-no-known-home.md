# A rehearsal prunes a linked store from another machine, or right after an upgrade

Area: restore. State: fixed.

## Found by

It was in the known issues, with no script.

## How it showed

`HOME/mirrors` is a link, and a restore is rehearsed in a copy of the home. The store has no record of a home, as under release 0.6, or the copy lies at the recorded path, as it may on another machine. The rehearsal's `prune` and `unshare` delete the real store.

## Cause

A store went to any group unless its recorded home was found, at another path, in another group.

## Fix

It [stays with its group](../stores-outside-a-home.md) unless the recorded home itself has moved on.

## Test

`a_store_of_release_0_6_stays_with_its_group` and `a_store_stays_with_its_group_though_a_copy_of_its_home_has_the_recorded_path` in `tests/cli/restore/rehearsals.rs`. No second machine or network disk was used.
