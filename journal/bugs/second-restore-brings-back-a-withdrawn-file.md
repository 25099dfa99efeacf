# A second restore of one backup publishes a file that was withdrawn after it

Area: restore. State: fixed.

## Found by

An independent tester of the fixes to restores and grantors.

## How it showed

A second folder withdrew a bid. The group was restored and shared again, and then restored from the same backup once more. The first folder's plain `share` exited 0, and readers got the bid.

## Cause

The withdrawals that the home had on entering its last group were skipped, as belonging to earlier restores. That is right only if the backup descends from that group.

## Fix

If it does not, only the rows from before the home entered the share's last ancestor are skipped.

## Test

`a_second_restore_of_one_backup_brings_back_no_withdrawn_file` in `tests/cli/restore/going_on.rs`.
