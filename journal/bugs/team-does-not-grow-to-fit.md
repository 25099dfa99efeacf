# Team does not grow to fit

Area: people. State: fixed.

## Found by

An independent tester of teams and links.

## How it showed

`invite --uses 20`, and then `team member`: the 20th join is refused.

## Cause

`ledger/teams.rs` `add_member` leaves out open invitations.

## Fix

A team with no set limit grows as a device joins on an administrator's invitation. Counting open invitations in `add_member` alone would have missed the places that a manager's guests take.

## Test

`a_team_with_no_set_limit_admits_all_that_an_administrator_invited`, in the ledger's `teams/admitting.rs`.
