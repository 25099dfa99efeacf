# A relay lost its place in the list of devices once a team existed

Area: network. State: fixed.

## Found by

Reading the code, while giving [devices' numbers gaps](../forgetting-devices.md). No release had it.

## Cause

A relay took the number of devices that it had been shown for its cursor. A team takes a number and is not shown, so the relay read the last device again, and made a new record for it.
Connections under the old record would not hear of that device's removal. The gap between the two readings was at most 2 s.

## Fix

The answer says where the list goes on. The relay now asks only for keys.

## Test

`a_device_that_joined_after_a_team_was_added_loses_its_calls_at_its_removal` in `tests/cli/relays.rs`. It was not run without the fix.
