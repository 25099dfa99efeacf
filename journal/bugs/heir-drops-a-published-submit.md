# A new server drops a submission that was published

Area: writes. State: open.

## Found by

An independent tester who followed up earlier leads, on release 0.8.

## How it shows

A receiver with no mirror dies between the commit of a `submit` and its renames. The artist repeats `submit`, which says that it was published, and exits with 0. The server's home is lost, but its data disk is sound. A new server shares that folder, with the options that the error gives. The submitted files are on that disk under hidden names, and the share drops them with no word. In release 0.8 her next `get --delete` deleted her own copy too. It now [sets that aside](get-deletes-the-last-copy-after-a-lost-server.md).

## Cause

From reading release 0.8. `settle_deliveries` in `crates/publisher/src/leftovers.rs` cannot list the newest version. `settle` in `crates/receiver/src/settling.rs` then takes the intent for uncommitted, and nobody asks the group.

## Fix

None has been tried yet. The rule that a fix must keep:

> After a lost server, what cannot be looked up is unknown, and never "no". Nothing is deleted for it.

## Test

`scripts/known-bugs/restores/heir-drops-a-published-submit.py` is expected to fail.
