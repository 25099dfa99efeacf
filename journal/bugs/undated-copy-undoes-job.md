# An old copy without its dates undoes a job's work

## Found by

An independent tester of the last fixes, at ff09c4dc.

## How it showed

A copy that was made with `cp -r` put an earlier take back over a job's, through `--path`, with exit 0.

## Cause

`is_its_own` trusts the file's date, and knows only the main folder's latest bytes. The fix for older copies refuses only those that keep their dates.

## Fix

None was tried, for lack of time. It would have to look the bytes up in earlier versions.

## Test

`scripts/known-bugs/sharing/undated-copy-undoes-job.py`, which is expected to fail.
