# Rebuild cannot go back

Area: publishing. State: open.

## Found by

An independent tester of the fixes to publishing. Release 0.6 has it too.

## How it showed

A build makes the folder again, and one file goes off, on, off. The third build exits 2.

## Cause

Rows from `of_sole_folder` seem to have no `seen_in`, so the device's own trace counts as unseen. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/publishing/rebuild-cannot-go-back.py` shows it.
