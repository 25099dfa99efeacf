# Damage to the device's cache costs units for blocks that fit the memory

Area: gateway. State: open.

## Found by

An independent tester of [the device's cache](../one-cache-for-a-device.md).

## How it showed

A gateway gave a file of 48 MiB, and the files in `cache/blocks` were then cut short. The next read cost 48 units again, and release 0.7 spent none. No wrong byte was given. To delete the files costs nothing.

## Cause

A block that was read to the end leaves the memory at once, so the shared file is its only copy.

## Fix

None. It is the price of 32 jobs in 1 GiB.

## Test

`scripts/known-bugs/assorted/damaged-cache-pays-again.py` is expected to fail.
