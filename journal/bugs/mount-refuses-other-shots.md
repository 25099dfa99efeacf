# A mount refused other shots after a top-up

## Found by

An independent tester of the fixes to reading and publishing.

## How it showed

A script looked at `sh010/comp.exr`, `sh020/comp.exr` and so on until its count ran out. After a top-up it was refused all eight that it had found.

## Cause

The [fix for sequences of folders](ffmpeg-misses-numbered-folder.md) took any numbered folders for frames. The calls of such a script are those of ffmpeg when it measures.

## Fix

Numbered folders are frames only for a process that is named as one of ffmpeg's programs. The rule for numbered files still holds for all.

The cost: another program that takes a refused `stat` for a missing frame ends early in such a sequence, as it did in 0.4. `unmount --check` tells of it.
To look for ffmpeg's library in `/proc/PID/maps` was not tried, for fear that the mount would wait for a process that waits for the mount.

## Test

`nor_can_one_that_is_numbered_by_its_folders` in `crates/mount/src/probes.rs`.

`scripts/known-bugs/reading/other-player-ends-sequence-early.py` is an expected failure for the cost.
