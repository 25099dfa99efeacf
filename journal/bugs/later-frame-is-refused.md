# After a restore and another folder's `share`, a job's later frame is refused

Area: restore. State: fixed.

## Found by

It was in the known issues, with no script.

## How it showed

A job published a frame after the backup. The main folder shares first in the restored group. The job's `share --path` exits 2 until `--allow-revert`.

## Cause

The rule lets a row of the lost group add its file only in the first publication. Later the share may lack the file because somebody withdrew it.

## Fix

At first none was built. Leaving that to the traces was weighed: they lack what an owner that is off withdrew after the backup, so it would widen [a leak](absent-owner-loses-its-say.md).

The group now [takes up the version that has the frame](../taking-up-later-versions.md), so the main folder builds on it, and the job has nothing to add. If release 0.7 published the frame, no home has noted that version, and the main folder's `share` asks before it passes over it.

## Test

`any_folder_may_be_the_first_and_the_others_are_then_only_behind` in `tests/cli/restore/taking_up.rs`.
