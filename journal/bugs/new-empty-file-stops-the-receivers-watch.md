# A new empty file stops the receiver's watch

Area: watching. State: open.

## Found by

An independent tester of the fixes to editing, pruning and mirrors, after release 0.8.

## How it shows

An editor deletes an empty file. The owner later makes a new empty file of that name in the watched folder. The watch then publishes nothing more, so readers never get the owner's later saves.

## Cause

From reading. `disown_deliveries` (`crates/publisher/src/withdrawals.rs`) doubts the same bytes, whatever the file's size or date. It came with [the fix for old files](old-files-undo-a-delivery.md).

## Fix

None has been tried yet. The rule that a fix must keep:

> A question about one file holds back no other.

## Test

`scripts/known-bugs/sharing/new-empty-file-stops-the-receivers-watch.py` is expected to fail.
