# Audit loses a large renewal

Area: access. State: open.

## Found by

An independent tester of counts and revocation.

## How it showed

A capability with 160,000 children is renewed while other delegations run. Once its records are collected, `audit OLD` shows none of the replacement's reads.

## Cause

`ledger/src/trail_query.rs`, `replacement_of`, looks only 20,000 rows past the revocation. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/counts/audit-loses-a-large-renewal.py` shows it.
