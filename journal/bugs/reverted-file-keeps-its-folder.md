# `submit --delete` leaves an empty folder where a `revert` has deleted a file

Area: writes. State: open.

## Found by

[A week of editing](../a-week-of-editing.md).

## How it showed

A `revert --delete` takes a folder away. An artist makes it again with another file, and later deletes it. Her `submit --delete` exits with 0 and deletes the file, but the share keeps the empty folder.

## Cause

The receiver's folder still has the reverted file, as in [revert-stops-a-retake](revert-stops-a-retake.md). `is_cleared` takes it for someone else's new file, for which a folder stays.

## Earlier attempts

None was built. It needs the same cure.

## Test

`scripts/known-bugs/writes/reverted-file-keeps-its-folder.py` is expected to fail.
