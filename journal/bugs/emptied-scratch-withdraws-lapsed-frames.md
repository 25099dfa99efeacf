# An emptied scratch folder withdraws an excluded frame

Area: publishing. State: fixed.

## Found by

An independent tester of publishing. No release had it.

## How it shows

A scratch folder was emptied for its next task while a frame was excluded. The main folder's `--unexclude` then exited with 2.

## Cause

Each excluded or unshared file that a folder had lost counted as withdrawn, even if the folder was emptied.

## Fix

A job's folder that has new work, and no untouched or excluded file left, forgets such files and withdraws none.

## Test

In `tests/cli`: `job_folders::an_emptied_scratch_folder_does_not_withdraw_an_excluded_frame`.
