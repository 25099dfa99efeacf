# A second task of a shot deleted the first one's frames

Area: publishing. State: fixed.

## Found by

An independent tester, at 80544e2a.

## How it showed

Two tasks rendered different frames of one shot in scratch folders, and each published it with `--path`. The second exited 0 and named nothing. After a `prune` no disk had the first one's frames.

## Cause

A new folder for the very same paths was taken for a shorter retake.

## Fix

Each folder holds [a record of what it has seen](../a-folders-record.md), and publishes only its difference from that. A new folder has had nothing, so it deletes nothing without `--delete-unseen`.

## Test

`job_folders::tasks_that_share_a_shot_each_add_their_frames` in `tests/cli`.
