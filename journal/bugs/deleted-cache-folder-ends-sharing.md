# A mount stops sharing blocks once their folder is deleted

Area: mount. State: fixed.

## Found by

An independent tester of [the device's cache](../one-cache-for-a-device.md).

## How it showed

After `rm -r cache/blocks`, a running mount gave the right bytes, and cached none for its neighbours.

## Cause

The folder is made only when a reader starts.

## Fix

Before each block a reader looks whether its open files there still have names, and makes them again if not.

## Test

`sharing_goes_on_after_its_folder_was_deleted` in `crates/client/tests/client/device_cache.rs`.
