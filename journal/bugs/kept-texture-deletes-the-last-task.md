# A kept `sky_4k.exr` deletes the last task's frames

Area: publishing. State: fixed.

## Found by

An independent tester of the fixes to publishing and deliveries. It came with [the rule by harm](../emptied-by-harm.md), and no release has it.

## How it showed

A scratch folder kept a texture with a digit in its name and the frames' extension. The next task's `share --path` deleted the last task's mirrored frames, and exited with 0.

## Cause

Any digit makes a file numbered, so the texture passed for a frame that was kept.

## Fix

New work beside the loss of a whole sequence is the next task too. A sequence is two or more files whose names differ only in digits. Asking for digits at the end of the name was not built: that would miss `f.1001.left.exr`, and still count `sky_v2.exr`. A task of a single frame beside such a texture is still deleted.

## Test

`the_last_tasks_frames_stay_beside_an_equal_frame_or_a_texture_and_if_they_were_fetched` in `tests/cli/job_folders.rs`.
