# After a restore and another folder's `share`, a job's later frame is refused

Area: restore. State: open.

## Found by

It was in the known issues, with no script.

## How it showed

A job published a frame after the backup. The main folder shares first in the restored group. The job's `share --path` exits 2 until `--allow-revert`.

## Cause

The rule lets a row of the lost group add its file only in the first publication. Later the share may lack the file because somebody withdrew it.

## Fix

None has been built. Leaving that to the traces was weighed: they lack what an owner that is off withdrew after the backup, so it would widen [a leak](absent-owner-loses-its-say.md).

## Test

`scripts/known-bugs/operator/later-frame-is-refused.py` is expected to fail.
