# A repeated `owners --remove` ended a grant that was being renewed

Area: access. State: fixed.

## Found by

The random test of endings, in one run of many.

## How it showed

The device was no owner, and its following grant from another owner had ended.

## Cause

A repeat lists the revoked grants that still have units out, so that its receipt is whole. A grant is revoked as soon as its renewal begins, and revoking it again cancels the replacement.

## Fix

A grant that is being renewed counts as live there.

## Test

`crates/ledger/tests/ledger/endings/random.rs`, `ending_a_role_that_a_device_lacks_spares_its_grant_in_the_middle_of_a_renewal`.
