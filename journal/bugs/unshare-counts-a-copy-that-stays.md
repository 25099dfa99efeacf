# `unshare` says that it freed a copy in a store of another group

Area: restore. State: fixed.

## Found by

An independent tester of the fixes to links, restores and grantors.

## How it showed

A mirror with a linked store has its home put back from a backup, and the group is restored. `unshare` exits with 0 and says that it freed "the copies on 1 mirror". All the files stay on that mirror's disk.

The answer is wrong, and the appointment that named the trouble in `mirror list` has ended. `prune` exits with 6 in the same state. Release 0.6 and the build before 95e373cd delete the copy.

## Cause

`OwnNames::list` is empty for a store of another group, so the deletion finds nothing and succeeds. Since 95e373cd a real restore can leave a store in that state.

## Fix

The mirror of an ended share fails while its store is another group's, and names the file to delete. So `unshare` exits with 6.

## Test

`an_unshare_fails_until_a_store_that_has_stayed_behind_is_deleted` in `tests/cli/restore/rehearsals.rs`. The tester's script passed too.
