# Get watch outlasts a restore

Area: get. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

After step 4 of a restore, `get --watch` waits for the lost group without end, and a gateway still serves its cache. docs/backups.md: "Running servers and watches then exit with 6".

## Cause

Each command chose its own reasons to end. `get --watch`, `gateway` and `mount` did not watch `group.json`.

## Fix

All of them use [one lifetime](../one-lifetime.md).

## Test

`what_runs_until_it_is_stopped_ends_when_its_home_moves_to_the_restored_group` in `tests/cli/restore/moving_over.rs` now runs every such command.
