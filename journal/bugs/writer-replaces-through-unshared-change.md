# A writer replaced the share's file through a change that the owner had not shared

Area: writes. State: fixed.

## Found by

An independent tester of [counted writes](../trying-writes.md), before any release had them.

## How it showed

The owner deleted a file in the folder. A writer with no right to overwrite put other bytes at that name, and got exit 0. It could also turn a file into a folder, or publish the owner's edit by offering the same bytes.

## Cause

Rights were checked against the folder alone. The publication refused only deletions.

## Fix

Each delivery says what it may replace: nothing, the file that its capability wrote, or any file. The publication checks every change against that.

## Test

`writes::a_writer_replaces_nothing_in_the_share_through_a_change_that_the_owner_has_not_shared` in `tests/cli`.
