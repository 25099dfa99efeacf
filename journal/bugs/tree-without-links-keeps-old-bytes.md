# On a disk with no hard links, the tree kept old bytes

Area: mirrors. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

On exFAT, two frames of one size and time swapped names. `share --wait` and `mirror verify` exited 0, and the tree had them as before.

## Cause

Where it could not link, the tree kept any copy with the right size, time and mode.

## Fix

The store names the version that its tree shows. A copy stays only if that version had the same bytes there. Where that is not known, it is read.

## Cost and limits

On such a disk the tree is read once after the upgrade, and after an update that was cut off.

## Test

`a_tree_of_copies_follows_files_of_one_size_and_time_that_swap_names` in `tests/cli/mirror_upkeep/own_stores.rs`.
