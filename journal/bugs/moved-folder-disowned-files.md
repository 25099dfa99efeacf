# A folder that was moved away and back disowned a writer's files

Area: writes. State: fixed.

## Found by

An independent tester of writes.

## How it showed

A retake exited with 2.

## Cause

The receiver kept a log in memory for each path of the folder, and the first was stale.

## Fix

A log reads its file again if something else has changed that.

## Test

`writes::faults::a_writer_keeps_its_files_in_a_folder_that_is_moved_away_and_back` in `tests/cli`.
