# After a restore, `prune` deleted a co-owner's only copy of later work

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

Two owners took turns. The one that had published last before the backup mirrored the other's later version, and the other was lost with the grantors. After the restore it shared its own folder and ran `prune --keep 16`. Both exited 0, and no file had the later bytes.

## Cause

Only a mirror's attempt looked for later work. In the restored ledger this device was the publisher, so its `prune` deleted from its store without looking.

## Fix

The gate that every deletion passes sets the store aside first, if it has versions that the group does not know ([the rule](../restores.md)). The device's role plays no part. `serve` or `share` warns of such versions when it first meets the new group, and `prune` names the folder.

`mirror list` still has no row for a publisher, so it does not name this one.

## Test

`tests/cli/restore/later_work.rs`, `a_former_publisher_keeps_the_later_work_that_it_mirrored`.
