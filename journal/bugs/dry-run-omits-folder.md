# A deleted folder was not reported

Area: get. State: fixed.

## Found by

An independent tester of copies and mounts.

## How it showed

A folder whose name became a link lost 50 files, and neither `--dry-run` nor `deleted` named it.

## Cause

`replace` dropped the list of what it had deleted.

## Fix

The guard keeps one report, which is also printed when the run fails.

## Test

`tests/cli/copies/whose.rs`: `a_folder_that_gives_way_to_a_link_is_reported`.
