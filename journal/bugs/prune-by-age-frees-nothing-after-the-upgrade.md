# After the upgrade from 0.7, `prune --keep-within` can free nothing

Area: pruning. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it shows

The time falls in an outage that the mirror had under release 0.7. `prune` says that no version is that old, and exits with 0.

## Cause

The group has the date of the version that was then the newest, but not its root. It answers with the same refusal as for a time before the first version.

## Fix

On that refusal, the command takes the last kept version before the first that is dated later.

## Test

`the_cut_falls_back_on_the_last_kept_version_before_the_first_later_date` in `src/commands/prune/mod.rs`.
