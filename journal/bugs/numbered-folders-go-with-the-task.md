# Frames in numbered folders are deleted by the next task

Area: publishing. State: fixed.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A task writes `1001/beauty.exr` and so on. The scene file stays, and the next task writes a movie. `share --path` deletes all the mirrored frames, and exits with 0.

In release 0.6 too: no.

## Cause

S26, though it fits the manual's new rule. `FileType::of` looks for digits only in the last name, so these count only if the new work has their extension. 3 of 3 runs. 29f9abc1 does not have it.

## Fix

[The rule](../emptied-folders-ask.md) looks at no names. A job that adds a file deletes no mirrored one unasked.

## Test

`in_a_jobs_folder_that_adds_files` in `tests/cli/slips_and_twins.rs`.
