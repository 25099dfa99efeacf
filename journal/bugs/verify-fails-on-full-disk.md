# A whole mirror failed `mirror verify` on a full disk

Area: mirrors. State: fixed.

## Found by

The [random archive](../one-gate-for-deletion.md#a-random-check), in seeds 11, 16 and 42, once it no longer excused every failed verification.

## How it showed

The mirror had every file, and no free block. `mirror verify` exited 6 with "No space left", and the mirror was listed as failing.

## Cause

Each look at a version wrote its record again, changed or not.

## Fix

A record that is on the disk already needs no room.

## Cost and limits

The check still makes an empty file, so it fails on a disk that has no inode left. The mirror then keeps its claim. An older test had used this bug to make a check fail, and now uses up the inodes instead.

## Test

`a_whole_mirror_passes_its_checks_on_a_disk_that_is_full_to_the_last_block` in `tests/cli/full_disk.rs`.
