# A grant of frames read inside a folder that was named like a frame

Area: access. State: fixed.

## Found by

The known issues, which had it from a reading of the code.

## How it showed

A share had `p.0001.exr` and `p.0002.exr/secret`. Under a grant of `p.####.exr@1-9`, `cat` gave the secret, in release 0.6 too.

## Cause

A scope compares names alone, and each name covers all that is below it.

## Fix

`grant` and `link` look at the version. If a sequence names any file, they cut the numbers of its folders out of the scope, and say so.

Having peers serve only files under a sequence was not built, for two reasons. Release 0.6 grants whole shots by `sh###@10-20`, which was tried, and stored grants of that kind would stop. And a holder could delegate the frame to itself as a plain path.

Under a following grant, a folder that an owner later publishes under a frame's name [is covered](following-frames-cover-a-later-folder.md). So is one that replaces any granted file.

## Test

`a_grant_of_frames_leaves_out_a_folder_among_them_but_a_sequence_may_be_all_folders` in `tests/cli/frames.rs`.
