# The next job's grant stops a Python job

Area: python. State: open.

## Found by

An independent tester of the fixes to reading, after release 0.8.

## How it shows

A Python job reads frames 1-3 by a share's name, under a plain grant. Its node gets the next job's, of frames 4-6. The first grant is live and has units, so the running job is still to find its own frames.

## Cause

From reading. `_whole_answer` (`python/src/countdown/_requests.py`) raises why the new gateway cannot start. It came with [the fix for reading by name](python-forgets-what-a-name-stood-for.md).

## Fix

None has been tried yet. The rule that a fix must keep:

> A later grant never takes from a running job what its own grant gives.

## Test

`scripts/known-bugs/readers/next-jobs-grant-stops-a-python-job.py` is expected to fail.
