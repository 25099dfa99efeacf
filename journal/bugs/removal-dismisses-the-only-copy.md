# Removal dismisses the only copy

Area: mirrors. State: open.

## Found by

An independent tester of mirrors and the operator's tools.

## How it showed

A node publishes tasks with `--wait`, and deletes their folders. Removing the owner that appointed the only mirror dismisses that. Live grants exit 6, and the receipt names only an older version.

## Cause

`is_whole_without` takes the publisher to have all that it ever published. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/mirrors/removal-dismisses-the-only-copy.py` shows it.
