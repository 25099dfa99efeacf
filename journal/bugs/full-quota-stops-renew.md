# Full quota stops renew

Area: counts. State: open.

## Found by

An independent tester of counts and revocation.

## How it showed

With a full quota, `renew` exits 4, though the number of live capabilities would not change. It is the way out for a stuck window. The manual has the quota refuse only grants and delegations.

## Cause

`ledger/src/issue.rs`, `renew`, asks for room before it frees the old record. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/counts/full-quota-stops-renew.py` shows it.
