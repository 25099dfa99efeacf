# After a restore, a mirror that first started without its store's disk lost later work

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

`HOME/mirrors` was on a disk that was not mounted at the first start in the restored group. Once it was back, `share` and `prune` deleted the only copy of later work.

## Cause

The store was compared with the group once, when the home's group changed. A store that was not there counted as empty.

## Fix

The store itself notes which group it was compared with, and one without that note is compared before it is used ([the rule](../restores.md)).

## Test

`tests/cli/restore/later_work.rs`, `later_work_is_kept_though_the_stores_disk_was_away_or_the_home_is_older_than_it`.
