# Old leaf id revokes nothing

Area: access. State: fixed.

## Found by

An independent tester of the fixes to access. Release 0.6 has it too.

## How it showed

After `renew TEAMS_GRANT --revoke-delegated`, `revoke OLD_LEAF --wait` exits 0 with "revoked 0 capabilities; 0 units outstanding", and the member reads on. Every run.

## Cause

`with_replacements` in `renewals.rs` follows only `renewals`. `earlier_leaves` links a member's leaves backwards, and nothing links them forwards.

## Fix

A leaf's id stands for its member's leaves under every replacement of the team's grant, also one that it has yet to draw. The audit row of a collected leaf still tells its member and its grant.

## Test

`any_id_that_a_members_leaf_has_had_ends_its_access_and_waits_for_all_its_units`, in the ledger's `teams/leaves.rs`.
