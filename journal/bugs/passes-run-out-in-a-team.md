# Passes run out in a team

Area: counts. State: open.

## Found by

An independent tester of reading.

## How it showed

Eight members divide `--passes 1`, and read each frame once. About a fifth of the frames are refused.

## Cause

`client/src/pipeline/allowance.rs`, `sixteenth`, is for each device. `src/commands/issue.rs`, `reads_for`, allows for one. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/reading/passes-run-out-in-a-team.py` shows it.
