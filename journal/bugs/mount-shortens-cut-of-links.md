# ffmpeg played half of a mounted cut of symbolic links

Area: mount. State: fixed.

## Found by

An independent tester of reading.

## How it showed

A cut was links to two shots, and the count ran out between them. `ffmpeg -xerror` played 8 of 16 frames, and exited 0.

## Cause

The refusal was noted under the link's target, which is in another sequence.

## Fix

The mount remembers the links that each thread has just passed, and notes a refusal under those too. A misled process is refused when it goes back through one. A link outside the mount cannot be seen, so only `unmount --check` catches that.

## Test

`tests/cli/frames.rs`, `ffmpeg_plays_all_of_a_mounted_cut_of_symbolic_links_or_fails`.
