# A sandbox's bind mount counted as a disk

Area: publishing. State: fixed.

## Found by

An independent tester of the fixes to deliveries.

## How it showed

`serve` or `share` saw a folder bound onto itself, as under systemd's `ReadWritePaths=`. Outside the sandbox, a deletion or a `put` was then refused for a missing disk. Release 0.6 refused only the `put`.

## Cause

Every line of the mount table counted.

## Fix

A first attempt changed only the table of mounts, and both scripts still showed the bug: the scan had its own source, the kernel's flag for a mount point. The scan now asks the table about each mount that it meets. A bound folder in the list of release 0.6 is passed over unless it is empty.

## Test

`a_folder_that_a_sandbox_binds_onto_itself_is_no_disk` in `tests/cli/publishing/ordinary_work.rs`.
