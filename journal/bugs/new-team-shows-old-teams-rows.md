# New team shows old teams rows

Area: people. State: fixed.

## Found by

An independent tester of teams and links.

## How it showed

`audit --team farm` gives a removed `farm`'s outside manager to the new `farm`.

## Cause

`ledger/invitations.rs` `record_in_team` stores the name.

## Fix

A stored row cannot gain a field, so the ledger records who bore each name until which row. That also mends a device's name: its next bearer was shown the former one's invitation and its words on owners.

## Test

`a_name_that_is_used_again_brings_no_rows_along`, in the ledger's `trail.rs`.
