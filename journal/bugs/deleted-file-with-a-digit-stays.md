# A job's deleted file stays readable if its name has a digit

Area: publishing. State: fixed.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A job's folder keeps 20 frames and another PDF, gains a frame, and deletes `bid-2027.pdf`. `share` calls the folder emptied, keeps that file readable, and exits with 0. `bid.pdf` is deleted.

In release 0.6 too: no.

## Cause

The rule of docs/publishing.md; journal/emptied-by-harm.md drops an option for just this harm. One lost file with any digit counts as all the frames of a type in `is_next_task`. It is wider than the known "replaces all its files of one type", as nothing is replaced. 3 of 3 runs. 29f9abc1 does not have it.

## Fix

[The rule](../emptied-folders-ask.md) looks at no names. The file stays in doubt, and `share` exits with 2 until `--allow-shrink` deletes it.

## Test

`in_a_jobs_folder_that_adds_files` in `tests/cli/slips_and_twins.rs`.
