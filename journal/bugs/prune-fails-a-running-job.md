# Prune fails a running job

Area: mount. State: fixed.

## Found by

An independent tester of a studio with several Unix users.

## How it showed

Another node delivers 20 frames, and the owner runs `prune --keep 16`. A `run` under a following capability exits 7, though none of its input changed. Only docs/mount.md states the limit.

## Cause

`run.rs` pins a version of which the group knows nothing.

## Fix

The reader lists its version's upper folders once that is replaced, and later reads what has not changed in the newest version. See [Outlasting a version](../outlasting-a-version.md).

## Test

`pins::unchanged_files_outlast_a_prune` in `tests/cli`.
