# A failed loan is never revoked

Area: access. State: fixed.

## Found by

An independent tester of the core.

## How it showed

A `delegate` on a full disk exited with 1, and its child stayed readable after the next command. So did a failed `grant` whose issuer then stopped being an owner.

## Cause

The full home could not store the request's name, and the failing process revoked nothing itself. The former owner had lost the right to revoke.

## Fix

Neither loan [was confirmed](../confirming-a-loan.md), so neither can be read now. A command that cannot print its ids also revokes them at once, and a sender may always revoke what it never confirmed.

## Test

`a_delegation_that_can_store_neither_its_name_nor_its_id_is_revoked_at_once` in `tests/cli`, and the ledger's `a_former_owner_revokes_what_it_never_confirmed`.
