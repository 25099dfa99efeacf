# A restore takes a grantor's folder that lacks its previews

Area: restore. State: fixed.

## Found by

[A tester of previews](../faults-among-windows-and-previews.md), before release 0.8.

## How it showed

`grantor restore`, with or without `--dry-run`, accepted a copy of a killed grantor's folder that had only its log and snapshot. The last acknowledged changes may be in the `preview-` files alone.

## Cause

A start deleted those files, so their absence showed nothing.

## Fix

A start empties them instead. A folder in format 9 that lacks one is refused, unless the operator adds `--allow-old-folder`.

## Test

`a_backup_that_is_cut_short_or_damaged_is_refused` in `tests/cli/restore.rs`.
