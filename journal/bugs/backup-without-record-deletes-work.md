# Backup without record deletes work

Area: publishing. State: open.

## Found by

An independent tester of the known bugs of release 0.6.

## How it showed

A backup with no `.countdown` is put back by `rsync --delete`. The next `share` deletes the later files from the share, and names them.

## Cause

The record is rebuilt from the newest version. This comes from reading the code.

## Fix

None yet. [The rule for emptied folders](../emptied-by-facts.md) says why it leaves this case.

## Test

`scripts/known-bugs/assorted/backup-without-record-deletes-work.py` shows it.
