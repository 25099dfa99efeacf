# A `.nfs...` name fails a `put`

Area: writes. State: open.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A job's folder holds a file with the kind of name that NFS gives a deleted file. `put` delivers the rest, but exits with 2 and suggests a conflict in the share.

In release 0.6 too: no.

## Cause

W9 and W12 do not list the name. The scan now skips it, while `put` sends it. 2 of 2. Not in 29f9abc1.

## Fix

None has been tried.

## Test

`scripts/known-bugs/writes/hidden-name-fails-a-put.py` is expected to fail.
