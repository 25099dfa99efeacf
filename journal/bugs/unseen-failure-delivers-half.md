# `run` delivers half a file if the job hides its writer's failure

Area: mount. State: open.

## Found by

A reading of the code, when [a leftover's failure](failed-leftover-delivers-half.md) was mended.

## How it showed

A background writer fails amid its file before the command ends, or under a leftover shell that then exits 0. `run` delivers the half, and exits 0.

## Cause

The kernel tells an exit code only to the process's parent. `run` does reap an orphan that fails early, but cannot know that it wrote.

## Fix

There is none for a shell that hides the code: `run` sees just what it would if the writer had succeeded. Tracing the job would show the code, but jobs ignore failures on purpose, as of `grep`.

Blaming every orphan that fails while the command runs was weighed, and not built. It would refuse each job that kills its own daemon. After the command's end, [every leftover is now blamed](second-leftover-hides-a-failed-writer.md). So is [a writer below one that is seen to be killed](helpers-killed-child-delivers-half.md). Have the command wait for its writers, and pass on their codes.

## Test

`scripts/known-bugs/writes/unseen-failure-delivers-half.py` is expected to fail.
