# Passes run out under a pooled child

Area: counts. State: open.

## Found by

An independent tester of reading.

## How it showed

A parent with `--passes 1` lends with `--pooled` and a high ceiling. One node reads each frame once, and is refused before the middle.

## Cause

`allowance.rs`, `on_status`, takes the ceiling for the count. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/reading/passes-run-out-under-a-pooled-child.py` shows it.
