# After a restore, a late owner brings back an exclude that has ended

Area: publishing. State: open.

## Found by

The random test of promises, when another change let it reach this state.

## How it showed

An exclude is ended in the restored group, and a file that it listed is published. Another owner then shares for the first time since the restore. The file leaves the share, and is named, with exit 0.

## Cause

A home hands in the excludes that the backup may lack, even after `--allow-exposure` has ended the wait for them. This comes from reading the code.

## Fix

None has been built. Dropping those patterns would expose the late owner's own private files. They could apply to its folder alone, as an outdated ignore file does.

## Test

`scripts/known-bugs/operator/late-owner-brings-back-an-ended-exclude.py` is expected to fail.
