# Run cannot use overwrite

Area: mount. State: open.

## Found by

An independent tester of a studio with several Unix users.

## How it showed

A retake has a new grant with `--overwrite`. `run` exits 2, and advises `--replace`, which it does not have.

## Cause

`put.rs`, `Outbox::deliver` passes no options. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/studio/run-cannot-use-overwrite.py` shows it.
