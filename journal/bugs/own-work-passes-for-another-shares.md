# An artist's own work passes for another share's

Area: writes. State: open.

## Found by

An independent tester of the fixes to editing, pruning and mirrors, after release 0.8.

## How it shows

An artist starts a new shot by fetching a template share into a new folder of her copy. She deletes the template's file, and saves her own scene there. Every `submit` exits 0, and says that her scene was fetched from another share.

## Cause

From reading. `is_in_another_copy` (`crates/copies/src/neighbours.rs`) goes by the folder alone. It came with [the fix for nested copies](submit-sends-a-nested-copy.md).

## Fix

None has been tried yet. The rule that a fix must keep:

> `submit` leaves out only the files that `get` wrote from another share.

## Test

`scripts/known-bugs/writes/own-work-passes-for-another-shares.py` is expected to fail.
