# Passes run out under a pooled child

Area: counts. State: fixed.

## Found by

An independent tester of reading.

## How it showed

A parent with `--passes 1` lends with `--pooled` and a high ceiling. One node reads each frame once, and is refused before the middle.

## Cause

`allowance.rs`, `on_status`, takes the ceiling for the count.

## Fix

A pooled child may waste a sixteenth of its portion of the parent's count. See [What a pass pays for](../what-a-pass-pays-for.md).

## Test

`test_tasks_that_read_ahead_divide_one_pass` in `python/tests/test_passes.py`.
