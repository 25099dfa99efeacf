# A plain `share` replaces everything after the last publisher is lost

Area: publishing. State: fixed.

## Found by

Independent testers of publishing and of the operator's tools, in release 0.6.

## How it shows

The publisher is lost and removed before a mirror has its last version. A stale folder's `share` exits 0, and undoes work that `--wait` had confirmed.

## Cause

A version that could not be listed, had no mirror and whose publisher was no owner was given up with no option.

## Fix

Only `--allow-revert --delete-unseen` gives a version up, and the error names the last version that a mirror holds. Building on that version was rejected, as it would revive what the lost one withdrew.

## Test

In `tests/cli`: `confirmed_work::the_version_of_a_publisher_that_was_lost_and_removed_is_replaced_only_when_asked`.
