# A following grant of frames covers a folder that later takes a frame's name

Area: access. State: fixed.

## Found by

It was in the known issues, with no script.

## How it showed

An owner grants `plate.####.exr` with `--follow`, and later publishes `plate.0002.exr/secret`. The holder reads it.

## Cause

A scope compares names alone. `grant` [cuts out the folders](frame-grant-reads-a-folder.md) that it sees, and cannot see a later one.

## Fix

[A frame is a file](../a-frame-is-a-file.md), and peers check that in each version. A frame that is delegated by its name keeps the limit.

## Cost

A capability from before format 9 keeps its meaning, and must be granted again. `show` prints its sequences with a slash.

## Test

`no_delegation_of_frames_reads_inside_a_folder_among_them` in `tests/cli/frames.rs`.
