# After a restore, a job takes back a confirmed edit while the mirror has yet to start

Area: restore. State: fixed.

## Found by

An independent tester of the fixes to restores and grantors.

## How it showed

A second folder fixed a plate after the backup. After the restore, the first folder's `share --path renders` ran before the mirror was serving, and exited 0. Readers got the old plate.

## Cause

`require_latest_work` took a silent mirror for one with no later work, and did not look in its own home.

## Fix

A job or watch that goes on from the backup's version is refused while an appointed mirror is silent. On the backup's publisher, it is also refused if the home's last version is neither the backup's nor the folder's.

The first attempt used the home's list of unknown versions. Only a mirror has that list.

## Test

`no_job_is_the_first_to_share_while_later_work_may_be_out_of_sight` in `tests/cli/restore/going_on.rs`.
