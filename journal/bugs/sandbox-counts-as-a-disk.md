# A sandbox's bind mount counted as a disk

Area: publishing. State: fixed.

## Found by

An independent tester of the fixes to deliveries.

## How it showed

`serve` or `share` saw a folder bound onto itself, as under systemd's `ReadWritePaths=`. Outside the sandbox, a deletion or a `put` was then refused for a missing disk. Release 0.6 refused only the `put`.

## Cause

Every line of the mount table counted.

## Fix

A mount that shows just what its parent has at that place does not count. A container that has the folder at the same path, on another root, still does.

## Test

`a_folder_that_is_bound_onto_itself_is_no_disk` in `crates/host/src/mounts.rs`.
