# After an upgrade, a job's folder could not redo its frame

## Found by

An independent tester of the last mends.

## How it showed

A share had two owners. Under release 0.4 a job's folder published a shot with `--path`, and the main folder was then shared with a copy of it. After the upgrade the job's retake exited 2, as a revert.

## Cause

A folder [gets its first base](stale-folder-first-after-upgrade.md) from the files that are served from it. The main folder's version serves that shot, so the job's folder gets none.

## Fix

None. Nothing is lost, and `--allow-revert` goes ahead. The tester's random histories met it in 1 of 42 upgrades.

The tester suggests giving the job's folder a base from an earlier version. That was worked through, and not built. Release 0.4 did not note which paths such a version had read,
so the folder would count as having seen every name that the version lacks. A job's full copy of the project could then bring back what another owner had deleted.

## Test

`sharing/upgrade-refuses-second-job` in `scripts/known-bugs` shows it.
