# An old copy without its dates undoes a job's work

Area: publishing. State: fixed.

## Found by

An independent tester of the last fixes, at ff09c4dc.

## How it showed

A copy that was made with `cp -r` put an earlier take back over a job's, through `--path`, with exit 0.

## Cause

`is_its_own` trusts the file's date, and knows only the main folder's latest bytes. The fix for older copies refuses only those that keep their dates.

## Fix

Each folder holds [a record of what it has seen](../a-folders-record.md), and publishes only its difference from that. Dates take no part. A copy without the record cannot replace a file.

## Test

`job_folders::nor_does_an_older_copy_pass_for_a_new_take_with_or_without_its_dates_or_its_record` in `tests/cli`.
