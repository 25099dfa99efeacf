# Passes run out for named files

Area: counts. State: open.

## Found by

An independent tester of reading.

## How it showed

`--passes 1` pays for `get` of 400 files, but not for `get --paths-from` of 300 of them.

## Cause

`client/src/walk.rs`, `walk_version`, pays a unit to list each named file. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/reading/passes-run-out-for-named-files.py` shows it.
