# New team shows old teams rows

Area: people. State: open.

## Found by

An independent tester of teams and links.

## How it showed

`audit --team farm` gives a removed `farm`'s outside manager to the new `farm`.

## Cause

`ledger/invitations.rs` `record_in_team` stores the name. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/people/new-team-shows-old-teams-rows.py` shows it.
