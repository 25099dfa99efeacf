# Removing a grantor cut off a device that shared its home

Area: grantors. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

Every command of the only administrator exited 6, and the log said to delete the home.

## Cause

The mark of a removal was `group.json` with no members, which the device reads too.

## Fix

The mark has a file of its own, and the advice mentions the device. The mark of 0.4 still counts.

## Test

`a_removed_grantor_leaves_its_home_usable_for_a_device_and_stays_removed` in `tests/cli/operating.rs`.
