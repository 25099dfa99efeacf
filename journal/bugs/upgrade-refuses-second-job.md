# After an upgrade, a job's folder could not redo its frame

Area: publishing. State: fixed.

## Found by

An independent tester of the last mends.

## How it showed

A share had two owners. Under release 0.4 a job's folder published a shot with `--path`, and the main folder was then shared with a copy of it. After the upgrade the job's retake exited 2, as a revert.

## Cause

A folder [gets its first base](stale-folder-first-after-upgrade.md) from the files that are served from it. The main folder's version serves that shot, so the job's folder gets none.

## Fix

Each folder holds [a record of what it has seen](../a-folders-record.md), and publishes only its difference from that. A folder of release 0.5 gets the tree that was read from it.
Release 0.4 recorded no such thing, so a folder that comes straight from there needs `--allow-revert` once.

## Test

`upgraded_folders::a_job_may_redo_a_frame_that_the_main_folder_has_taken_over` in `tests/cli`.
