# Unchanged folders make versions

Area: publishing. State: open.

## Found by

An independent tester of the known bugs of release 0.6.

## How it showed

Two owners share unchanged folders in turn. Each `share` makes a version, in which only the top folder's time differs.

## Cause

The top folder's time is always published. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/assorted/unchanged-folders-make-versions.py` shows it.
