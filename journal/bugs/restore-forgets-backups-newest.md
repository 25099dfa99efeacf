# After a restore, a mirror with later work lost its claim to the backup's newest version

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

`grant --version 1` exited 6, although a trusted mirror had that version whole.

## Cause

The mirror refused to go on, as it should, and its report said nothing of missing files. The ledger takes such a failure for a loss.

## Fix

A mirror that waits for an owner looks at the backup's newest version first, and reports that nothing is missing if that is so.

## Test

`tests/cli/restore/later_work.rs`, `a_mirror_with_later_work_still_holds_the_backups_newest_version`.

## Tried and dropped

Having the ledger keep the claim after any failure that names no missing file. A mirror that has lost that version would then keep it too.
