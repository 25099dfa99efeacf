# A manager with `--outside` stays a member

Area: access. State: fixed.

## Found by

An independent tester of the core.

## How it showed

`team manager --outside` of a member exited with 0. The device still read the team's grants, and was removed with the team.

## Cause

The option only skipped adding the device.

## Fix

It is refused for a member, with the command that takes it out. Taking it out there and then would revoke with no receipt.

## Test

`a_member_is_taken_out_before_it_manages_from_outside_and_is_told_what_that_ends` in `tests/cli`.
