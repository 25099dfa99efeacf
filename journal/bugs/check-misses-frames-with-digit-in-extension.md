# `unmount --check` passes a mixed job whose frames end in `.j2c`

Area: mount. State: fixed.

## Found by

An independent tester of the fixes to restores and grantors.

## How it showed

A job counted 3 frames, a retake of 6 arrived, and another program looked at frame 4. The job read half of the retake, and the check exited 0. With `.exr` it exited 7.

## Cause

All the digits of a name make one number, so the frames were 32 and 42, and the missing one did not seem to follow the last that was read.

## Fix

A missing frame ends the reads if it is 1 further in any one run of digits. Frames in larger steps were [mended later](check-misses-the-first-camera.md).

## Test

`unmount_finds_the_end_of_frames_that_have_digits_after_their_number` in `tests/cli/one_version.rs`.
