# A later task's black frame is refused as withdrawn

Area: publishing. State: open.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

Another folder retakes a job's black frame. Two tasks later the job renders a black frame of another number. `share` exits with 2, and publishes none of the task.

In release 0.6 too: no.

## Cause

"New work is always published". `add_renames` matches `Former` rows, which only a whole share ends. 2 of 2. Not in 29f9abc1.

## Fix

None has been tried.

## Test

`scripts/known-bugs/writes/later-black-frame-is-refused.py` is expected to fail.
