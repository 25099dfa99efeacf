# `unmount --check` passes a mixed job if a folder holds two numbered sequences

Area: mount. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

A job reads `cam1.####.exr` and `cam2.####.exr` until a frame is missing. A new version lengthens `cam1` and changes the edit list, and another program looks at the new frame. The job reads the new list, and `unmount --check` exits with 0.

docs/mount.md: it exits with 7 if the job had the length of a sequence from another version, by a missing frame (R12). In release 0.6 too: yes.

## Cause

`frame_in` makes one sequence of all names that differ only in digits. `Record::used` keeps an absence that another program has ended only if it is one step past the highest of all those numbers, which is `cam2`'s.

## Fix

A missing name ends the reads if it comes next in any one run of digits, among the opened names that differ in nothing else. Next means a step of 1, or the job's own last step, so frames in steps count too. Of several listings, one that has just the opened frames counts first.

## Test

`unmount_finds_the_end_of_each_camera_and_of_frames_in_steps` in `tests/cli/one_version.rs`.
