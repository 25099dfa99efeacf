# A sole owner's stale copy dropped later work

Area: publishing. State: fixed.

## Found by

An independent tester, at 80544e2a.

## How it showed

A project was copied with `cp -a`, and the first folder then published a fix and a new shot. Sharing the copy undid both, with exit 0.

## Cause

A folder that the home did not know was taken to have all of the device's own work.

## Fix

Each folder holds [a record of what it has seen](../a-folders-record.md), and publishes only its difference from that.

## Test

`reverts::an_old_copy_leaves_the_later_work_of_the_same_owner` in `tests/cli`.
