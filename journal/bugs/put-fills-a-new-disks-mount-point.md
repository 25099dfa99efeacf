# `put` fills the bare mount point of a disk that no delivery has met

Area: writes. State: fixed.

## Found by

An independent tester of the earlier leads.

## How it shows

A disk is mounted in the shared folder while the receiver runs. After a restart without it, `put` exits with 0. When the disk is back it hides the frame.

## Cause

Only `share`, `receive` and a delivery to a disk recorded it.

## Fix

`serve` waits for changes of the mount table, and records each new disk at once, and at its start.

That had a twin. A disk that is seen before its files are copied onto it was recorded as lacking them, for good, so its loss would have passed for deletions. Each later sighting now looks again.

A disk that was never mounted while anything ran is still unknown. `/etc/fstab` was not read: it lists disks that are seldom mounted, and misses those of containers and automounters.

## Test

`a_disk_that_is_mounted_while_the_receiver_runs_takes_no_delivery_while_it_is_away` in `tests/cli/writes/unshared.rs`. The twin is `a_disk_that_gets_its_files_after_it_was_first_seen_is_missed` in `disks.rs` beside it.
