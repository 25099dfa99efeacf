# Old files undo a fix

Area: publishing. State: open.

## Found by

An independent tester of the known bugs of release 0.6.

## How it showed

Old files that were never published are put back without their record. `share` replaces another owner's fix with them.

## Cause

`base/rule.rs`, `verdict`: it is an edit. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/assorted/old-files-undo-a-fix.py` shows it.
