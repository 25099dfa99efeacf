# `submit --delete` leaves an empty folder where a `revert` has deleted a file

Area: writes. State: fixed.

## Found by

[A week of editing](../a-week-of-editing.md).

## How it showed

A `revert --delete` takes a folder away. An artist makes it again with another file, and later deletes it. Her `submit --delete` exits with 0 and deletes the file, but the share keeps the empty folder.

## Cause

The receiver's folder still has the reverted file, as in [revert-stops-a-retake](revert-stops-a-retake.md). `is_cleared` takes it for someone else's new file, for which a folder stays.

## Fix

[The receiver catches up at a delivery's paths](../a-folder-that-is-behind.md).

## Test

`what_another_owner_has_deleted_gives_way_to_any_kind` in `tests/cli/writes/behind.rs`.
