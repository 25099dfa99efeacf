# A rehearsal in the home that a move left behind prunes the real store

Area: restore. State: fixed.

## Found by

An independent tester of the fixes to links, restores and grantors.

## How it showed

A mirror's `HOME/mirrors` is a link, and its home is copied to a new place and serves from there. A restore is rehearsed in the old home. Its `prune` exits with 0 and deletes the only copy of a version that the real group has granted.

docs/backups.md says to rehearse in a copy of the home, and that the copy changes nothing in such stores. Release 0.6 has it too.

## Cause

`FirstHome::record` keeps the old home's record for as long as that home leads to the store. So the store passes to the rehearsal's group with the old home, though the new one has served since. journal/stores-outside-a-home.md does not list this case.

## Fix

[A store belongs to one group for good](../stores-outside-a-home.md#a-store-belongs-to-one-group-for-good), and no home is recorded. The old group's store must be deleted by hand.

## Tried before

One was built and taken back. The store's record named the first home, and also the home that had served last. The store passed to a new group only if those two were in the same group, or the last was gone. That took about 20 lines. The script passed, as did the tests of rehearsals.

In each case a home was copied, and the copy then served. One run each, unless a count is given:

| What follows | Without the change | With it |
|---|---|---|
| A rehearsal in the first home, after one move or two | The version is lost | It is kept |
| A rehearsal in the copy | It is kept in 8 of 8 | **It is lost in 3 of 8** |
| A real restore in the first home, which has served again | Exit 0 | Exit 0 |
| The same, if it has not served again | Exit 0 | **`share --wait` exits with 6** |
| The same, and the copy was deleted | Exit 0 | **Exit 6** |
| A real restore in the copy, while the first home exists | Exit 6 | Exit 6 |

The new loss came from the record: it named only one home after 3 of 16 starts of the copy. By the code, two of a mirror's threads record the home at once, and one reads the file while the other has emptied it. That would also explain the refusal after the copy's deletion. Replacing the file by a rename should end both, and was not built.

The other refusal would stay. Those steps leave the same homes and store as the bug's, so a rule that goes by the store's record must refuse both or neither. It names a way out, so it may be the better side of that trade.

## Test

`a_rehearsal_in_the_home_that_a_move_has_left_deletes_nothing` in `tests/cli/restore/rehearsals.rs`.
