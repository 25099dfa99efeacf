# After a restore, `prune --keep 16` deleted the versions between the backup and the newest

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

Two versions were published after the backup. After the restore the newest was published again, and `prune --keep 16` deleted the only copy of the middle one. Its dry run named none.

## Cause

A mirror recorded only its newest root as unknown, and cleared that once it was published again.

## Fix

A device asks the restored group about every version in its store, and records all that the group does not know ([the rule](../restores.md)).

The cost: a mirror that has versions which the ledger had let expire, or which no mirror ever completed, sets its store aside too. That takes no disk at first, as the files get second names, but `prune` frees none of them until the folder is deleted.

## Test

`tests/cli/restore/later_work.rs`, `a_prune_keeps_the_versions_between_the_backup_and_the_newest`.

## Tried and dropped

Taking the versions that were stored before the backup's newest for earlier ones. That order comes from file times, and so from a clock.
