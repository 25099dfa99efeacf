# New receiver refuses retakes

Area: writes. State: open.

## Found by

An independent tester of writes.

## How it showed

Another owner takes over the receiving. A writer's retake of its own file exits 2.

## Cause

`Notes::written_by`: only the first receiver's log knows. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/writes/new-receiver-refuses-retakes.py` shows it.
