# After a power cut, an empty file replaces a confirmed frame

Area: publishing. State: fixed.

## Found by

An independent tester of publishing, in release 0.6.

## How it shows

`--wait` confirms a frame, and the disk loses power. The next `share` publishes 0 bytes over it.

## Cause

The record was synced, and the files that it names were not.

## Fix

Files that were read, and the folders above every change, are synced first. That covers a deletion that a cut would undo, too.

## Test

In `tests/cli`: `confirmed_work::changes_are_on_disk_before_the_record_names_them`.
