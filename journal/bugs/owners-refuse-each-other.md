# Owners that published at once refused each other

Area: publishing. State: fixed.

## Found by

An independent tester, at 80544e2a.

## How it showed

Eight owners each published a shot of their own with `--path`. Seven exited with 6.

## Cause

The ledger takes a version only on top of the one that its publisher saw, and `share` never built again on the winner.

## Fix

Each folder holds [a record of what it has seen](../a-folders-record.md), and publishes only its difference from that. A publisher that loses the race lays that over the winner's version, and tries again.

## Test

`reverts::owners_publish_separate_paths_at_once` in `tests/cli`.
