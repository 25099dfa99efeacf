# Damage to the device's cache costs units for blocks that fit the memory

Area: gateway. State: fixed.

## Found by

An independent tester of [the device's cache](../one-cache-for-a-device.md).

## How it showed

A gateway gave a file of 48 MiB, and the files in `cache/blocks` were then cut short. The next read cost 48 units again, and release 0.7 spent none. No wrong byte was given. To delete the files costs nothing.

## Cause

A block that was read to the end leaves the memory at once, so the shared file is its only copy.

## Fix

A block leaves the memory early only if the kernel's cache has it too, as in a mount, or if the sixteenth could pay for it again. So damage cannot use up a count.

## Test

`a_file_that_fits_the_memory_is_paid_for_once_though_the_disk_is_small_or_damaged` in `crates/client/tests/client/device_cache.rs`.
