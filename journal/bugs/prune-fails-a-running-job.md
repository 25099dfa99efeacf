# Prune fails a running job

Area: mount. State: open.

## Found by

An independent tester of a studio with several Unix users.

## How it showed

Another node delivers 20 frames, and the owner runs `prune --keep 16`. A `run` under a following capability exits 7, though none of its input changed. Only docs/mount.md states the limit.

## Cause

`run.rs` pins a version of which the group knows nothing. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/studio/prune-fails-a-running-job.py` shows it.
