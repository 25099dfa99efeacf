# Revoked childs reserve refuses delegation

Area: counts. State: fixed.

## Found by

An independent tester of counts and revocation.

## How it showed

A dispatcher revokes a job and delegates its reads anew. The peer is 0.5 s late. `delegate` exits 5 at once, and advises a top-up.

## Cause

`allocator/src/commands.rs`, `leaves_that_hold`, sees only the count's `outstanding`. A revoked child's units are still `delegated`.

## Fix

[One rule](../units-that-may-return.md) says which units may yet come back to a count, and which commands need them.

## Test

`every_command_that_sets_units_aside_waits_for_them_wherever_they_rest`, in the ledger's `returning.rs`.
