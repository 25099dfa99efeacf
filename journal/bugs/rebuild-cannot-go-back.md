# Rebuild cannot go back

Area: publishing. State: open.

## Found by

An independent tester of the fixes to publishing. Release 0.6 has it too.

## How it showed

A build makes the folder again, and one file goes off, on, off. The third build exits 2.

## Cause

Rows from `of_sole_folder` seem to have no `seen_in`, so the device's own trace counts as unseen. This comes from reading the code.

## Fix

A rebuild that lacks no file, and has none with an earlier date, has seen the newest version. So it may undo its own device's edits. It still may not bring back a deleted file.

## Test

`scripts/known-bugs/writes/rebuild-cannot-go-back.py` is expected to fail. The fix [let a backup undo a fix](plain-copy-of-backup-undoes-a-fix.md), and was taken back. [A directory that is made again](remade-directory-is-refused.md) is refused for the same reason.
