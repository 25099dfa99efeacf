# A mount refused other shots after a top-up

Area: mount. State: fixed.

The fix below was replaced by [one rule for sequences](../refusals-in-sequences.md), which knows no names of programs and no lists of endings.

## Found by

An independent tester of the fixes to reading and publishing.

## How it showed

A script looked at `sh010/comp.exr`, `sh020/comp.exr` and so on until its count ran out. After a top-up it was refused all eight that it had found.

## Cause

The [fix for sequences of folders](ffmpeg-misses-numbered-folder.md) took any numbered folders for frames. The calls of such a script are those of ffmpeg when it measures.

## Fix

At first, numbered folders were frames only for a process that is named as one of ffmpeg's programs. [One rule for all programs](other-player-ends-sequence-early.md) has been added to that.

## Test

`nor_can_one_that_is_numbered_by_its_folders` in `crates/mount/src/probes.rs`.
