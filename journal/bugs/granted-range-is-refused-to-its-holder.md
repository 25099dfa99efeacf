# A holder is refused the very range of frames that it was granted

Area: access. State: fixed.

## Found by

An independent tester of the fixes to access and reading.

## How it showed

An owner grants `plate.####.exr@1-3`, where a folder has the name of frame 2. The holder's `get --path` of that range exits 3, and its `delegate` exits 4.

Both work if frame 2 is missing altogether. In release 0.6 too: no. It came with 8a9b25d7.

## Cause

`without_stray_folders` cuts the folder's number out of the scope, and both commands require every frame of a range.

## Fix

The scope now says ["files only"](../a-frame-is-a-file.md), so the range is no longer cut.

## Test

`a_holder_gets_and_passes_on_the_very_range_that_it_was_granted` in `tests/cli/frames.rs`.
