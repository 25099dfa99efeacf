# A `grep` on a background writer's log fails the `run`

Area: run. State: open.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A job leaves a writer in the background, with its log piped through `grep ERROR`. The writer succeeds, so `grep` finds nothing and exits with 1. `run` delivers nothing, and exits with 1.

A watchdog's `sleep` that the writer kills at its end does the same. docs/run.md states the rule, and `--helper grep` avoids it, but such jobs worked before.

In release 0.6 too: no. It came with 75ce77c9.

## Cause

`History::note` counts each leftover that ran while the output changed as a writer.

## Fix

None has been tried.

## Test

`scripts/known-bugs/writes/log-filter-fails-a-run.py` is expected to fail.
