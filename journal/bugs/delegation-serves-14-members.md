# Delegation serves 14 members

Area: people. State: open.

## Found by

An independent tester of teams and links.

## How it showed

`delegate --to team:` succeeds with no note. The 15th member is denied.

## Cause

`ledger/issue.rs` `delegate` counts a team as one leaf. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/people/delegation-serves-14-members.py` shows it.
