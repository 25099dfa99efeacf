# Jobs read half of a retake, and exit with 0

Area: writes. State: fixed.

## Found by

A week of work as a new studio.

## How it showed

One `put` of 100 frames made several versions. A `run` that started meanwhile read 61 old frames and 39 new ones.

## Cause

The receiver published whichever files had arrived.

## Fix

[A delivery is one version](../whole-deliveries.md). Readers see nothing of a long `put` until it ends.

## Test

`a_take_and_its_retake_are_one_version_each_and_leave_share_nothing_to_do` in `tests/cli/writes/commits.rs`, and `deliveries_are_whole` in the fault audit.
