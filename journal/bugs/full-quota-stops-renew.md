# Full quota stops renew

Area: counts. State: fixed.

## Found by

An independent tester of counts and revocation.

## How it showed

With a full quota, `renew` exits 4, though the number of live capabilities would not change. It is the way out for a stuck window. The manual has the quota refuse only grants and delegations.

## Cause

`ledger/src/granting/issue.rs`, `renew`, asks for room before it frees the old record.

## Fix

No quota refuses a renewal. The limits on renewals bound the records that stay in force behind it.

## Test

`a_full_quota_refuses_no_renewal_and_no_first_read_within_the_members_own_bound`, in the ledger's `teams/leaves.rs`.
