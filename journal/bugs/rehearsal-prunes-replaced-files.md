# A rehearsal's `prune` deletes the files that real deliveries replaced

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A restore is rehearsed in copies of the homes with the real folder, up to its `receive`. A `prune` in the rehearsal exits 0, and empties `.countdown/.received/*/replaced`. That held the only copy of a plate that a writer had overwritten in the real group.

docs/backups.md says that the real folder can be shared in a rehearsal. W17 keeps replaced files until a prune, and the real group has had none. In release 0.6 too: yes.

## Cause

A folder keeps a record for each group, but both groups use one receiving area, as the share's name and the device's key are the same. `Area::prune` deletes all that it finds there.

## Fix

A replaced file's name has its group, and `prune` leaves other groups' files. An area for each group was weighed: a restored group could then not settle the lost one's unconfirmed files.

After a real restore, the lost group's replaced files stay until their owner deletes them. Those that release 0.6 kept name no group, and nothing else records it. [Only a group that was never restored](rehearsal-prunes-files-of-0-6.md) deletes those.

## Test

`a_rehearsals_prune_leaves_what_the_real_groups_deliveries_replaced` in `tests/cli/restore/going_on.rs`.
