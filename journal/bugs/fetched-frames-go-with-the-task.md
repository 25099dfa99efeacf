# Clearing fetched frames deletes them from the share

Area: publishing. State: fixed.

## Found by

An independent tester of the fixes to publishing and deliveries. It came with [the rule by harm](../emptied-by-harm.md), and no release has it.

## How it showed

A job fetched another task's frames with `get`, cleared them, kept the scene file, and shared new frames with `--path`. The fetched frames were deleted from the share, with exit 0.

## Cause

`is_next_task` skipped fetched files, so that a download could delete its only numbered file.

## Fix

The loss of a whole sequence of two or more frames counts, whether they were fetched or rendered. A single fetched file is deleted as before.

## Test

`the_last_tasks_frames_stay_beside_an_equal_frame_or_a_texture_and_if_they_were_fetched` in `tests/cli/job_folders.rs`.
