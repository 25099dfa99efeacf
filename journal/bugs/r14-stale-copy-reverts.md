# A second owner's stale copy undid a fix

Area: publishing. State: fixed.

## Found by

An independent tester of the known limits.

## How it showed

A device that had never published shared a `cp -r` of an old copy. It exited 0, and the newest version had the old bytes.

## Cause

With no base, a later date counted as later work, and the old bytes were recognised only if some peer still held a version that had them.

## Fix

With no base, changing or deleting anything needs `--allow-revert`. An exact copy still passes, and gives the device its base. Dates and old versions now only add refusals, for names that the newest version lacks.

The comparison is also made after a restore, and a passing outage no longer counts as "no peer is left".

The cost: a new owner who edits before sharing once needs the option. Four tests did that, and now give it or share first.

## Test

`reverts::a_first_share_changes_no_file_whatever_its_date` in `tests/cli`.
