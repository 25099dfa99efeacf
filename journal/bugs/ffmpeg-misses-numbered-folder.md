# ffmpeg made a short clip of a sequence that is numbered by its folders

Area: gateway. State: fixed.

The fix below was replaced by [one rule for sequences](../refusals-in-sequences.md), which knows no names of programs and no lists of endings.

## Found by

An independent tester of the clients.

## How it showed

One frame of `%04d/beauty.png` was overwritten at the owner's. `ffmpeg -xerror` exited 0 with 8 of 20 frames, through the gateway and on a mount.

## Cause

The gateway broke the body of a refused probe only if the count or the peers had run out. The mount knew a sequence only by the digits in a file's own name.

## Fix

The gateway does so for damaged and replaced frames too. For the mount, any numbered name on a path may be the one that counts, and what was refused may be the folder.

That [refused a job its shots](mount-refuses-other-shots.md), so the mount now [asks again first](other-player-ends-sequence-early.md).

## Test

`frames::ffmpeg_fails_at_a_replaced_frame_of_a_sequence_that_is_numbered_by_its_folders` in `tests/cli`.
