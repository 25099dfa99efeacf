# After a restore, a job takes back another owner's later edit

Area: restore. State: fixed.

## Found by

An independent tester of the fixes to restores and grantors.

## How it showed

A second owner fixed a plate after the backup. After the restore both owners were serving, and the first one's `share --path` exited 0. Readers got the old plate.

## Cause

A peer that is asked for later work answers only for what it has mirrored, and not for what it has published.

## Fix

A job or watch that goes on from the backup's version is refused if the share has another owner. Once somebody has shared the latest files, it runs as usual.

## Test

`no_job_is_the_first_to_share_while_later_work_may_be_out_of_sight` in `tests/cli/restore/going_on.rs`.
