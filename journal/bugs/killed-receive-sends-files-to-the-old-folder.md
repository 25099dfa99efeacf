# A killed `receive` sends files to the old folder

Area: writes. State: open.

## Found by

An independent tester who followed up earlier leads, on release 0.8.

## How it shows

An owner moves the receiving to a new folder, and adds a path, with one `receive`. The command is killed after it has told the group, and before it has saved the folder. Deliveries for the new path are then confirmed into the old folder, which was never to take them.

## Cause

From reading release 0.8. `receive` in `crates/receiver/src/folders.rs` tells the group before it saves the folder.

## Fix

None has been tried yet. The rule that a fix must keep:

> A killed command takes effect whole or not at all, and can be repeated.

## Test

`scripts/known-bugs/writes/killed-receive-sends-files-to-the-old-folder.py` is expected to fail.
