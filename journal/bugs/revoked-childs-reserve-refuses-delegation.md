# Revoked childs reserve refuses delegation

Area: counts. State: open.

## Found by

An independent tester of counts and revocation.

## How it showed

A dispatcher revokes a job and delegates its reads anew. The peer is 0.5 s late. `delegate` exits 5 at once, and advises a top-up.

## Cause

`allocator/src/commands.rs`, `leaves_that_hold`, sees only the count's `outstanding`. A revoked child's units are still `delegated`. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/counts/revoked-childs-reserve-refuses-delegation.py` shows it.
