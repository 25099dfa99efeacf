# Full quota denies a granted team

Area: counts. State: open.

## Found by

An independent tester of counts and revocation.

## How it showed

A team has a live grant. Later grants fill the publisher's quota. A member's first read then exits 4. docs/operating.md has the quota refuse only grants and delegations.

## Cause

`ledger/src/teams.rs`, `draw`, charges the leaf when it is drawn. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/counts/full-quota-denies-a-granted-team.py` shows it.
