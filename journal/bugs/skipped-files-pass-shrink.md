# `--skip-unshareable` published 1 of 10 files

Area: publishing. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

Nine files were open for writing. `share --skip-unshareable` exited 0 with no `--allow-shrink`.

## Cause

The guard counted the scan's files, before hashing left some out.

## Fix

The same function judges the finished version too. The early call stays, so that a missing disk is refused before anything is hashed.

## Test

`publishing::files_that_are_skipped_count_as_lost` in `tests/cli`.
