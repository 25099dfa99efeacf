# A folder that has left the share keeps its name taken at the receiver

Area: writes. State: fixed.

## Found by

[Random histories](../exact-bases.md#what-random-histories-found), in one seed of 56.

## How it showed

A `revert` or a second owner deletes a folder. An artist makes an empty folder or a file of that name, and `submit` exits with 2 until `get --delete --replace` has updated the receiver's folder. Nothing is lost.

## Cause

[A delivery catches the folder up](../folders-in-a-delivery.md#a-folder-that-is-behind) only where that has a file or nothing.

## Fix

[The receiver catches up at a delivery's paths](../a-folder-that-is-behind.md).

## Test

`what_another_owner_has_deleted_gives_way_to_any_kind` in `tests/cli/writes/behind.rs`.
