# `audit --device` left out a device's grant once another had renewed it

Area: access. State: fixed.

## Found by

An independent tester of capabilities, counts and rights.

## How it showed

A contractor granted, an administrator renewed, and the holder read 25 times. The contractor's trail had no row of that, although `remove` revoked it as the contractor's.

## Cause

The trail went by the author of the row of issue, and `remove` by the record of who answers for each grant.

## Fix

The trail asks that same record, and so also shows an heir what it answers for. Once the record is collected it goes by the first capability of the renewals, and once those are forgotten by the row.

## Test

`a_devices_trail_has_its_grant_after_another_has_renewed_it` in `crates/ledger/tests/ledger/endings/reports.rs`.
