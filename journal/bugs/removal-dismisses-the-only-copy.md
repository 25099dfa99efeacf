# Removal dismisses the only copy

Area: mirrors. State: fixed.

## Found by

An independent tester of mirrors and the operator's tools.

## How it showed

A node publishes tasks with `--wait`, and deletes their folders. Removing the owner that appointed the only mirror dismisses that. Live grants exit 6, and the receipt names only an older version.

## Cause

`is_whole_without` took the publisher to have all that it ever published.

## Fix

`share --path --wait` tells the ledger that the publisher leaves files to the mirrors. No removal then counts it as a copy, until a whole folder is shared. See [What counts as a copy](../what-counts-as-a-copy.md).

## Test

`a_leavers_mirror_stays_just_if_the_publisher_has_left_files_to_it` in `tests/cli/mirror_upkeep/lost_sources.rs`.
