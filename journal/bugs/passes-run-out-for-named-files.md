# Passes run out for named files

Area: counts. State: fixed.

## Found by

An independent tester of reading.

## How it showed

`--passes 1` pays for `get` of 400 files, but not for `get --paths-from` of 300 of them.

## Cause

`client/src/walk.rs`, `walk_version`, pays a unit to list each named file.

## Fix

A walk of over four paths finds those that share a folder in its listing. See [What a pass pays for](../what-a-pass-pays-for.md).

## Test

`test_a_pass_gets_each_file_by_its_name` in `python/tests/test_passes.py`.
