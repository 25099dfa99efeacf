# `status` exited 0 while it showed every grantor as `recovering`

Area: grantors. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

Just after an upgrade, the table had no leader and the exit code was 0.

## Cause

The table was from before `status` asked the group for its peers, and the group came back during that call. The exit code was right, and the table was old.

## Fix

If no grantor had a leader and the call succeeded, the grantors are asked again.

## Test

`a_status_that_waited_for_the_group_to_recover_shows_it_as_it_is_then` in `tests/cli/faults.rs`.
