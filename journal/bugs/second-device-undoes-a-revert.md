# A second device repeats a deletion that was reverted

Area: writes. State: open.

## Found by

An independent review of the design, on release 0.8.

## How it shows

An artist uses one fetched folder from two devices, as on a network disk. She deletes a file from the first. The owner puts it back with `revert`. Later she renames another file, and submits that from the second device. That device's own record still has the deleted file, so it is deleted again. `share` refuses to repeat a deletion that somebody has taken back.

## Cause

From reading release 0.8. Each device has its own record of the folder. `compare` in `crates/client/src/put/comparing.rs` sets `may_revert` for a folder that was never shared, which waives the group's trace.

## Fix

None has been tried yet. The rule that a fix must keep:

> A folder that can publish has one base, and it lies in the folder.

## Test

`scripts/known-bugs/writes/second-device-undoes-a-revert.py` is expected to fail.
