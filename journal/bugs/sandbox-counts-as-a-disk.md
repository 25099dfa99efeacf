# A sandbox's bind mount counted as a disk

Area: publishing. State: open.

## Found by

An independent tester of the fixes to deliveries.

## How it showed

`serve` or `share` saw a folder bound onto itself, as under systemd's `ReadWritePaths=`. Outside the sandbox, a deletion or a `put` was then refused for a missing disk. Release 0.6 refused only the `put`.

## Cause

Every line of the mount table counted.

## Fix

One attempt was not enough. The table of mounts now leaves out a folder that is bound onto itself, and both scripts still show the bug. The scan in `library/disks.rs` has a second source, its own `is_mount`, which must follow the same rule.

## Test

`a_folder_that_is_bound_onto_itself_is_no_disk` in `crates/host/src/mounts.rs`. `scripts/known-bugs/writes/sandboxed-*.py` show what is left.
