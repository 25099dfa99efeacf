# Moved folder cannot undelete

Area: publishing. State: open.

## Found by

An independent tester of the fixes to publishing. Those fixes brought it.

## How it showed

A sole owner moves the folder to another disk, and before the next `share` puts back a file that it had deleted. Exit 2.

## Cause

`copies::left_over` also applies when the first folder has gone, and the file is newer than the copy. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/publishing/moved-folder-cannot-undelete.py` shows it.
