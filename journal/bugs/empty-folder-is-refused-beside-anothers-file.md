# Empty folder is refused beside anothers file

Area: writes. State: open.

## Found by

An independent tester of the fixes to deliveries. Those fixes brought it.

## How it showed

Two jobs deliver in one batch. One has `logs/a`, and the other an empty `logs`. The second exits 2: "taken by a folder that is not shared".

## Cause

`delivery.rs`, `deliver` asks the share about a folder `InUse` before its batch is published. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/writes/empty-folder-is-refused-beside-anothers-file.py` shows it.
