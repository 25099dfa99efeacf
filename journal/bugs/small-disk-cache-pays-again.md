# A disk cache that is smaller than the memory makes a reader pay again

Area: gateway. State: fixed.

## Found by

An independent tester of [the device's cache](../one-cache-for-a-device.md).

## How it showed

A gateway with 256 MiB of memory and `--disk-cache 16MiB` gave a file of 48 MiB three times, for 144 units. Release 0.7 spent 48.

## Cause

A block that was read to the end leaves the memory at once, but `spill_to` lets the disk remember only as many as `--disk-cache` allows. By the code, a home on tmpfs in a container has those sizes by default: an eighth of the limit for the disk, and a quarter for the memory.

## Fix

Blocks leave the memory early only if the disk may hold as much as the memory.

## Test

`a_file_that_fits_the_memory_is_paid_for_once_though_the_disk_is_small_or_damaged` in `crates/client/tests/client/device_cache.rs`.
