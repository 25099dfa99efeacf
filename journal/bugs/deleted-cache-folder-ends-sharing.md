# A mount stops sharing blocks once their folder is deleted

Area: mount. State: open.

## Found by

An independent tester of [the device's cache](../one-cache-for-a-device.md).

## How it showed

After `rm -r cache/blocks`, a running mount gave the right bytes, and cached none for its neighbours.

## Cause

The folder is made only when a reader starts.

## Fix

None. Delete only the files, or start any reader.

## Test

`scripts/known-bugs/assorted/deleted-cache-folder-ends-sharing.py` is expected to fail.
