# A writer replaced a take that the owner had gone back to

Area: writes. State: fixed.

## Found by

An independent tester of the core.

## How it showed

The owner published another take, and then the writer's first take again. A late `put` replaced that, with no `--overwrite`.

## Cause

A file was the writer's own if its bytes were those that the writer had left.

## Fix

The log also has the file's time, and a file with another time is someone else's. An inode or a time of change would disown every file of a folder that is copied to a new disk. The record's version number would disown those that a `get --watch` has passed over. A take that is put back with its exact time, as by `mv` or `cp -p`, was [mended later](take-put-back-is-still-the-writers.md).

## Test

`writes::a_file_stays_the_writers_own_through_its_change_of_mode_but_not_through_the_owners_rewrite` in `tests/cli`.
