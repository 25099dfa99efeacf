# `share` dismisses the only peer that has the other folders

Area: publishing. State: open.

## Found by

A [second independent tester of the operator's tools](../testers-after-0-8.md), on release 0.8.

## How it shows

The publisher stops being an owner, and goes on serving. The new owner then publishes one folder. That `share` exits with 0 and no note, and dismisses the only peer that has the other folders. The new owner's own capabilities, pinned and following, can no longer read them.

## Cause

From reading release 0.8. `become_publisher` (`crates/ledger/src/sharing/shares.rs`) dismisses a last publisher that is no owner, even if the new version needs its files.

## Fix

None has been tried yet. The rule that a fix must keep:

> No command dismisses the only copy of a file of the newest version without saying so.

## Test

`scripts/known-bugs/sharing/share-dismisses-the-only-copy.py` is expected to fail.
