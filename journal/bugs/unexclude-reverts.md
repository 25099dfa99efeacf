# Excluding a stale file for a while let it in

Area: publishing. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

A stale folder was shared with `--exclude cache`, and later with `--unexclude cache`. Its old `cache/sim` took the place of another owner's.

## Cause

What the excludes account for was not compared, in either step.

## Fix

A file that an option lets in again is looked up in the recent versions. It is refused if another owner changed it, and no version since had it as this folder does.

## Test

`reverts::a_stale_file_does_not_get_in_by_being_excluded_for_a_while` in `tests/cli`.

## Tried and dropped

Refusing the `--exclude` of a stale folder was considered. But nothing may stand in the way of leaving something out.

## Still open

The search once ended 16 versions back, and now goes through all that the group remembers: `reverts::a_stale_file_does_not_get_in_by_being_excluded_for_long`.
It cannot see [pruned versions](fetched-file-comes-back.md#still-open), and is made only by the run that ends the exclude. Otherwise the stale file is published where the newest version has none.
The other owner's folder keeps its own, and its next `share` names the file.
