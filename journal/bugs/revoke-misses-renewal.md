# `revoke ID --wait` succeeded after a renewal, and the holder read on

Area: access. State: fixed.

## Found by

An independent tester of the core.

## How it showed

A scheduler kept the id of what it had delegated, and an administrator renewed that. `revoke` said "revoked 0 capabilities; 0 units outstanding", and 100 of 100 reads were then served.

## Cause

A renewal kept no link from the old capability to the new one, so a revocation of the old id looked like a repeat.

## Fix

A revocation of an id also revokes all that replaced it, and its receipt and its wait cover them. See [A revocation follows renewals](../revocation-follows-renewals.md).

## Test

`an_old_id_revokes_each_later_replacement_and_counts_what_is_out_under_them` in `crates/ledger/tests/ledger/endings/renewals.rs`. `revoking_an_old_id_or_a_path_reaches_what_a_renewal_made` in `tests/cli/receipts/endings.rs`.
