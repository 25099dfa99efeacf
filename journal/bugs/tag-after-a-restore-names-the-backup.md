# After a restore, `tag` names the backup's version

Area: restore. State: open.

## Found by

An independent tester of the operator's tools, on release 0.8.

## How it shows

Between a restore and its first `share`, `tag` takes the backup's version for the newest. An owner wants to mark the present state before it shares again, and runs `tag` with no version. `grant`, `revert` and `prune` refuse then, as there may be later versions. `tag` exits with 0, and names the backup's version.

## Cause

From reading release 0.8. `Ledger::tag` in `crates/ledger/src/sharing/tags.rs` does not look at `unconfirmed`, as `grant`, `revert` and `prune` do.

## Fix

None has been tried yet. The rule that a fix must keep:

> No command takes a version for the newest while there may be later ones.

## Test

`scripts/known-bugs/restores/tag-after-a-restore-names-the-backup.py` is expected to fail.
