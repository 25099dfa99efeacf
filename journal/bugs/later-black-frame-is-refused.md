# A later task's black frame is refused as withdrawn

Area: publishing. State: fixed.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

Another folder retakes a job's black frame. Two tasks later the job renders a black frame of another number. `share` exits with 2, and publishes none of the task.

In release 0.6 too: no.

## Cause

"New work is always published". `add_renames` matches `Former` rows, which only a whole share ends. 2 of 2. Not in 29f9abc1.

## Fix

A rename keeps a file's time. So a file that was written after the record is no new name of one that had gone by then, or that went with the last task.

## Test

`a_later_tasks_black_frame_is_no_rename_of_one_that_was_retaken` in `tests/cli/slips_and_twins.rs`.
