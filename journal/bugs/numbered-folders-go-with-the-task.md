# Frames in numbered folders are deleted by the next task

Area: publishing. State: open.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A task writes `1001/beauty.exr` and so on. The scene file stays, and the next task writes a movie. `share --path` deletes all the mirrored frames, and exits with 0.

In release 0.6 too: no.

## Cause

S26, though it fits the manual's new rule. `FileType::of` looks for digits only in the last name, so these count only if the new work has their extension. 3 of 3 runs. 29f9abc1 does not have it.

## Fix

None has been tried.

## Test

`scripts/known-bugs/writes/numbered-folders-go-with-the-task.py` is expected to fail.
