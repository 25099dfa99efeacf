# A reader that has listed some frames calls a folder among them absent

Area: access. State: open.

## Found by

The builder of [a frame is a file](../a-frame-is-a-file.md).

## How it showed

A capability has `p.####.exr`, and `p.0003.exr` is a folder. In a mount, `stat` of it is denied. After `ls` of the frames it gives "No such file or directory". Nothing in the folder can be read either way.

In release 0.7 too: yes, and there every reader called it absent.

## Cause

A listing leaves the folder out, and a client answers from a listing that it has.

## Fix

None. A page could say that it hides such a folder, and the client would then ask a peer about each frame that the page lacks. That changes the pages that homes have cached, and each place that looks a name up in one.

The worst case is mended: a listing is denied if the sequence names only folders.

## Test

`a_folder_among_frames_is_denied_to_a_reader_that_has_listed_them` in `tests/cli/frames.rs` is expected to fail.
