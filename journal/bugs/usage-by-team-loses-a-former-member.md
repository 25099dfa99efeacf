# `usage --by-team` loses a former member

Area: people. State: open.

## Found by

A [second independent tester of the core](../testers-after-0-8.md), on release 0.8.

## How it shows

`usage --by-team` bills a team for nothing that a member read, once that device is taken out. The manual says that it goes by a device's latest team. The reads go to the row of no team.

## Cause

From reading release 0.8. `Teams::take_out` (`crates/catalogue/src/teams.rs`) drops the device from `by_device`, which `team_name_of` reads. `remove` keeps it.

## Fix

None has been tried yet. The rule that a fix must keep:

> Usage goes by a device's latest team.

## Test

`scripts/known-bugs/access/usage-by-team-loses-a-former-member.py` is expected to fail.
