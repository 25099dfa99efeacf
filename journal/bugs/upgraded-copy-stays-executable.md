# A copy of release 0.6 kept an executable bit that the share had dropped

Area: get. State: fixed.

## Found by

An independent tester of the fixes to reading.

## How it showed

The owner ran `chmod -x` before the copy's first update under the new release. `get --delete` left the bit, at that and every later run.

## Cause

[The fix for a user's `chmod`](get-undoes-a-users-chmod.md) marks the files that the share had executable. An older record has no such mark, so the bit passed for the user's.

## Fix

A finished download notes that the record has those marks. Without that note the share's bit wins, as it did in 0.6. A mark for every plain file would have doubled the record.

## Test

`a_copy_whose_record_has_no_modes_follows_the_share` in `tests/cli/copies/updates.rs`.
