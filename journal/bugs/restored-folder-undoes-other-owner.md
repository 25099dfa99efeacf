# A folder that was put back undid another owner's work

Area: publishing. State: fixed.

## Found by

An independent tester, at 80544e2a.

## How it showed

An owner took over another's fix and shared it. Its folder was then restored from the night's backup with `rsync`, and its next `share` undid the fix, with exit 0.

## Cause

The base stayed in the home while the folder went back, so the old files looked like edits.

## Fix

Each folder holds [a record of what it has seen](../a-folders-record.md), and publishes only its difference from that. The backup brings back the record of its day.

## Test

`reverts::a_folder_that_is_put_back_from_a_backup_leaves_what_it_had_taken_over` in `tests/cli`.
