# An upgrade under a running mount leaves its blocks

Area: reading. State: open.

## Found by

An independent tester who tried the faults of other systems, on release 0.8.

## How it shows

If the program is upgraded under a running mount, that mount's blocks are never deleted. A package manager renames the new program over the old one, as in a rolling upgrade. The mount then reads a file, is unmounted, and its capability is revoked. The manual says that the blocks go within ten minutes. But the mount could not start `purge-cache`, as its own path now ends in " (deleted)". They stay until the device's next reader starts.

## Cause

From reading release 0.8. `background_command` in `src/daemon.rs` starts `current_exe()`, which then ends in " (deleted)". `/proc/self/exe` would still start.

## Fix

None has been tried yet. The rule that a fix must keep:

> A block's end does not depend on one process that may be killed, replaced or overtaken.

## Test

`scripts/known-bugs/readers/upgrade-leaves-cached-blocks.py` is expected to fail.
