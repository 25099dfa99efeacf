# A new receiver refuses a retake while the first is off

Area: writes. State: open.

## Found by

An independent tester of writes.

## How it showed

Another owner takes over the receiving in its own copy of the folder, while the first is off. A writer's retake of its own file exits 2.

## Cause

Only the first receiver's log says who wrote the file.

## Fix

[Asking the other owners](new-receiver-refuses-retakes.md) was the attempt, and that page says why versions do not name writers. To take the writer's word would let it replace any file. Start the first receiver, or grant `--overwrite`.

## Test

`scripts/known-bugs/writes/heir-of-a-stopped-receiver-refuses-retakes.py` is expected to fail.
