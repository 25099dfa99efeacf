# Old leaf id revokes nothing

Area: access. State: open.

## Found by

An independent tester of the fixes to access. Release 0.6 has it too.

## How it showed

After `renew TEAMS_GRANT --revoke-delegated`, `revoke OLD_LEAF --wait` exits 0 with "revoked 0 capabilities; 0 units outstanding", and the member reads on. Every run.

## Cause

`with_replacements` in `renewals.rs` follows only `renewals`. `earlier_leaves` links a member's leaves backwards, and nothing links them forwards. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/counts/old-leaf-id-revokes-nothing.py` shows it.
