# A restore forgot that a watch had been killed

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools, as a lead.

## How it showed

A watch was killed after the backup, and `status` said so. After the restore it named no trouble, though nothing published the folder.

## Cause

`serve` deleted the watch's file as soon as it had reported it.

## Fix

The file stays until the device shares again. Each run of `serve` reports it once, and a restore needs a new run.

## Test

`watching::a_restored_group_is_told_again_of_a_watch_that_was_killed` in `tests/cli`.
