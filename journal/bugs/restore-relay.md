# After a restore, a relay stayed in the old group and looked well

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A new member's reads exited 6 for 40 s, while `status` said `relaying`.

## Cause

The relay kept the old group's list of members, and `status` only shook hands with it.

## Fix

A relay [ends when its home moves](restore-watch-left-behind.md). One whose home never gets the new `group.json` still passes for `relaying`.

## Test

`tests/cli/restore/moving_over.rs`, `what_runs_until_it_is_stopped_ends_when_its_home_moves_to_the_restored_group`.
