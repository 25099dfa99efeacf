# Passes run out in a team

Area: counts. State: fixed.

## Found by

An independent tester of reading.

## How it showed

Eight members divide `--passes 1`, and read each frame once. About a fifth of the frames are refused.

## Cause

`client/src/pipeline/allowance.rs`, `sixteenth`, is for each device. `src/commands/issue.rs`, `reads_for`, allows for one.

## Fix

Each member may waste a sixteenth of its portion of the count. See [What a pass pays for](../what-a-pass-pays-for.md).

## Test

`test_tasks_that_read_ahead_divide_one_pass` in `python/tests/test_passes.py`.
