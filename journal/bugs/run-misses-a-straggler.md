# `run` missed a worker that started its successor

Area: mount. State: fixed.

## Found by

An independent tester of writes.

## How it showed

It delivered a part of the file, and exited 0.

## Cause

It listed its children and then reaped them, so it missed one that was born between.

## Fix

Nothing is left only if a pass finds no orphan at all. See [the rule](../a-job-that-ended-by-itself.md).

## Test

`leftover_writers_are_awaited_through_a_chain_and_under_an_outer_proc` in `tests/cli/run_output.rs`.
