# Taking a member out dismisses it as a manager, in silence

Area: access. State: fixed.

## Found by

An independent tester of the core.

## How it showed

`team member --remove` printed only its receipt, and the fleet's next `join` exited with 4.

## Cause

The command also ends the role of a manager and its invitations. Nothing said so.

## Fix

The receipt, the help and the manual say so. The role still ends, since a manager could invite itself back in.

## Test

`a_member_is_taken_out_before_it_manages_from_outside_and_is_told_what_that_ends` in `tests/cli`.
