# A rehearsal's `prune` deletes the replaced files that release 0.6 kept

Area: restore. State: fixed.

## Found by

A reading of the code, when [later files](rehearsal-prunes-replaced-files.md) were mended.

## How it showed

A restore is rehearsed with the real folder. Its `prune` deletes the files that deliveries replaced before the upgrade, though the real group has not pruned them.

## Cause

Their names have no group, and nothing else records it.

## Fix

A restored group deletes only the files that name it. We had held that a client cannot ask whether its group is a restored one. It can: `Query::Origin` of the first share names the group that made it.

A group that was ever restored, even by an earlier release, so keeps the files of release 0.6 until their owner deletes them. A rehearsal from a backup with no share at all is not noticed.

## Test

`a_rehearsals_prune_leaves_what_the_real_groups_deliveries_replaced` in `tests/cli/restore/going_on.rs`. It gives a file a name of that release, and does not run it.
