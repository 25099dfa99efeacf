# A reader that has listed some frames calls a folder among them absent

Area: access. State: fixed.

## Found by

The builder of [a frame is a file](../a-frame-is-a-file.md).

## How it showed

A capability has `p.####.exr`, and `p.0003.exr` is a folder. In a mount, `stat` of it is denied. After `ls` of the frames it gives "No such file or directory". Nothing in the folder can be read either way.

In release 0.7 too: yes, and there every reader called it absent.

## Cause

A listing leaves the folder out, and a client answers from a listing that it has.

## Fix

The first page of such a folder ends in one more byte, which says that it hides a folder with a frame's name. A client then asks a peer about each name that the listing lacks, for no unit. Every other listing has the bytes that it had, and answers by itself as before. `Listed::answer_for` is the one place that decides.

| Option | Why not |
|---|---|
| Ask a peer about every missing frame | A player's probe past the last frame would cost a round trip in every folder |
| Put the folder's own row in the page | It would show the folder's date, and when its contents change |
| Name the hidden folders | Their number has no bound, so they would need pages of their own |

The byte is not proven, and neither is a denial. A page that release 0.7 cached lacks it, but no capability of that time has a sequence of files only.

## Test

`a_folder_among_frames_is_denied_to_a_reader_that_has_listed_them` in `tests/cli/frames.rs`, also from the home's cache and beside a folder that hides nothing.
