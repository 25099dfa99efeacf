# Put wait fails for anothers file

Area: writes. State: open.

## Found by

An independent tester of heavy loads.

## How it showed

The owner deletes one job's bad frame before the mirror has it, and has not yet shared. Another job's `put --wait` under the fleet's grant exits 6, though the mirror has its frame.

## Cause

`session.rs`, `on_frame`: `AwaitMirrors` waits for all of the capability's paths. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/stress/put-wait-fails-for-anothers-file.py` shows it.
