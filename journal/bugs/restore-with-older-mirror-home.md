# After a restore, a mirror whose home was older than its store lost later work

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

The mirror's home came back from the same night's backup as the group, and its store had survived. `prune` deleted the only copy of later work.

## Cause

Later work was looked for only among the versions that the library listed.

## Fix

A file that no listed version uses, in the folder of a version that is not listed, counts as later work ([the rule](../restores.md)).

## Test

`tests/cli/restore/later_work.rs`, `later_work_is_kept_though_the_stores_disk_was_away_or_the_home_is_older_than_it`.
