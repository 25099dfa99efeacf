# A grant to write frames made a folder under a frame's name

Area: writes. State: fixed.

## Found by

An independent tester of the core.

## How it showed

`comp.0001.exr/tmp.exr` was accepted, and that folder then blocked the real frame.

## Cause

A scope covers all that is below a frame's name.

## Fix

The receiver makes no folder that only a frame's name covers. Scopes are unchanged, as the log's replay depends on them. Grants of reads [were mended later](frame-grant-reads-a-folder.md).

## Test

`writes::a_grant_of_frames_makes_no_folder_under_a_frames_name` in `tests/cli`.
