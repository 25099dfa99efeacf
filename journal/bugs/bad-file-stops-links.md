# One bad file stopped all hard links

Area: get. State: fixed.

## Found by

An independent tester of copies and mounts.

## How it showed

9 of 10 good held frames were missing.

## Cause

Links were made only if no file had been skipped.

## Fix

Each link's own source is verified instead.

## Test

`tests/cli/copies/trouble.rs`: `a_bad_file_stops_no_hard_link`.
