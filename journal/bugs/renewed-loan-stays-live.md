# A loan that was renewed outlived Python's block

Area: access. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

An owner renewed a capability that a `delegate` block had lent. The block ended with no error, also with `wait=True`, and the holder read on under the new id.

## Cause

A renewal kept no link from the old capability to the new one, so a revocation of the old id looked like a repeat.

## Fix

A revocation of an id also revokes all that replaced it, and its receipt and its wait cover them. See [A revocation follows renewals](../revocation-follows-renewals.md).

## Test

`an_old_id_revokes_each_later_replacement_and_counts_what_is_out_under_them` in `crates/ledger/tests/ledger/endings/renewals.rs`. `revoking_an_old_id_or_a_path_reaches_what_a_renewal_made` in `tests/cli/receipts/endings.rs`.
