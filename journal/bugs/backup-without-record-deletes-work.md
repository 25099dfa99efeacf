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

`a_backup_with_no_record_deletes_no_later_work_but_a_synced_deletion_does` in `tests/cli/job_folders.rs`.
