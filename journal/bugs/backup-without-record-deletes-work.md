# Backup without record deletes work

Area: publishing. State: fixed.

## Found by

An independent tester of the known bugs of release 0.6.

## How it showed

A backup with no `.countdown` is put back by `rsync --delete`. The next `share` deletes the later files from the share, and names them.

## Cause

The record is rebuilt from the newest version. This comes from reading the code.

## Fix

A folder with a rebuilt record counts as emptied if a directory that lacks a file has gone back in date. [The rule](../emptied-by-harm.md) has the options.

## Test

`in_a_folder_that_has_lost_its_record` in `tests/cli/slips_and_twins.rs`. [A later rule](../emptied-folders-ask.md) needs no date.
