# A copy of the main folder drops a job's shot

## Found by

An independent tester of the last mends, as a lead.

## How it showed

A sole owner shared its main folder, and added a shot from a job's folder with `--path`. It copied the main folder with `cp -a` and shared the copy. That exited 0, and the new version lacked the shot.
The main folder itself is refused, as [it should be](path-from-wrong-folder-deletes.md). Release 0.4 drops the shot from either.

## Cause

Not traced. By the manual's rule, a folder that was never shared goes on from the device's last version, and that has the job's shot.

## Fix

None tried, for lack of time.

## Test

`sharing/copied-main-folder-drops-job` in `scripts/known-bugs` shows it.
