# Audit loses a large renewal

Area: access. State: fixed.

## Found by

An independent tester of counts and revocation.

## How it showed

A capability with 160,000 children is renewed while other delegations run. Once its records are collected, `audit OLD` shows none of the replacement's reads.

## Cause

`ledger/src/views/trail_query.rs`, `replacement_of`, looks only 20,000 rows past the revocation.

## Fix

The ledger indexes the rows of renewals by their commands' positions. The upgrade, and a restore of an older backup, build that index from the trail.

## Test

`a_trail_follows_a_renewal_however_many_rows_came_while_it_was_under_way`, in the ledger's `trail.rs`.
