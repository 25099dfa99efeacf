# A copy of the main folder undoes that folder's later fix

## Found by

An independent tester of the last fixes, at ff09c4dc.

## How it showed

A job's folder was made with `cp -a`. The main folder then published a fix, and `share --path` from the copy took it back, with exit 0. Files that were added later are deleted too. Release 0.4 does the same.

## Cause

A folder that was never read gets the device's base, and `Unread::undone` guards only jobs' work.

## Fix

None was tried, for lack of time. The rule for [a job's work](../bases.md) would have to cover the main folder's too, and still let a moved project be shared.

## Test

`scripts/known-bugs/sharing/job-copy-undoes-later-fix.py`, which is expected to fail.
