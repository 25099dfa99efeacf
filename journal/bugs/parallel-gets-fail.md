# Parallel runs failed with exit 2

Area: get. State: fixed.

## Found by

An independent tester of copies and mounts.

## How it showed

6 of 48 runs with hard links failed, and 7 of 54 with `--delete`.

## Cause

All used one working name for a link, and a folder that had just gone was a failure.

## Fix

Hidden names are private to a run, and what has gone counts as deleted.

## Test

`tests/cli/copies/random.rs` runs several at once, but does not require that all succeed. The finder's script had no failure in 102 runs.
