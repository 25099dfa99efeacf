# Files leave a share with no note

Area: publishing. State: fixed.

## Found by

An independent tester of the known bugs, in release 0.6.

## How it shows

The first `share` after the upgrade from 0.5 dropped a user's file named `.countdown`, and said nothing.

## Cause

Only a run with `--path` named its deletions, and none named what an exclude took out.

## Fix

Every publication counts and names both, also under a watch.

## Test

In `tests/cli`: `confirmed_work::every_file_that_leaves_is_counted_and_named`.
