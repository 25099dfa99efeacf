# `receive` accepts a cloud folder, and every `put` then fails

Area: writes. State: fixed.

## Found by

A trial with `rclone mount`.

## How it showed

`receive` exits with 0. Each `put` spends its units, and exits with 6: "the receiver cannot store it (uncategorized error)".

## Cause

The disk has no rename that refuses a taken name, and answers a hard link with an I/O error.

## Fix

`receive` tries the calls that a delivery needs, and exits with 2 and the cause. The receiver tries each disk again at its first file, before any unit is spent. See [the design](../whole-deliveries.md).

## Test

`a_disk_that_cannot_rename_is_refused_before_anything_is_published` in `tests/cli/writes/commits.rs`. rclone, sshfs and exFAT were tried by hand.
