# Shutting out leaves no audit row

Area: access. State: open.

## Found by

An independent tester of teams and links.

## How it showed

`revoke --holder` shuts a member out of an unused team grant. The receipt says 0, and the audit has no row.

## Cause

`ledger/team_leaves.rs` `bar_from_pools`. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/people/shutting-out-leaves-no-audit-row.py` shows it.
