# Restoring the right backup after one that was too old lost a share's earlier versions

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

The first backup lacked the share. After the second restore, version 1 was granted but not served, and `prune --keep 16` deleted its only copy.

## Cause

A device removed its bindings of a share that the group did not know, and never looked at that share again.

## Fix

It lists what it unbinds. If a later group has the same share, by its number and that number's group, it binds those versions again.

## Test

`tests/cli/restore/later_work.rs`, `a_share_that_one_backup_lacks_comes_back_whole_with_a_later_one`.
