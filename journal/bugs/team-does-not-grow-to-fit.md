# Team does not grow to fit

Area: people. State: open.

## Found by

An independent tester of teams and links.

## How it showed

`invite --uses 20`, and then `team member`: the 20th join is refused.

## Cause

`ledger/teams.rs` `add_member` leaves out open invitations. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/people/team-does-not-grow-to-fit.py` shows it.
