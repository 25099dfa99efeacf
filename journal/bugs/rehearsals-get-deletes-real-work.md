# What a rehearsal's `get --delete` removes is then deleted from the real share

Area: restore. State: fixed.

## Found by

An independent tester of the fixes to restores and grantors.

## How it showed

In a rehearsal, `get --delete` brought a working folder back to the backup's version. Its next plain `share` in the real group exited 0, and deleted a later frame for everybody.

## Cause

The folder [kept the real group's record](rehearsal-stops-the-real-share.md) through the rehearsal. By that record, the fetched changes looked like the owner's own.

## Fix

A fetch that notes anything in the record drops the records that were kept for other groups. The real group then takes the folder's rows as unsure. A `get` that is killed before it has written the record is not covered.

## Test

`what_a_rehearsals_get_deletes_stays_in_the_real_share` in `tests/cli/restore/going_on.rs`.
