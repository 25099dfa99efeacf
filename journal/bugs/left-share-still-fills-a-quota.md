# Delegations under a share that its publisher has left fill its quota

Area: access. State: fixed.

## Found by

A second reader of the changed tests.

## How it showed

A publisher with a quota of three capabilities leaves a share to another owner. A holder then delegates twice from an earlier grant of that share. The publisher's grant of its other share exits with 4, and it may revoke nothing to make room. That showed in five plays of five. In release 0.6 too: no.

## Cause

[The second fix](handed-over-share-fills-quota.md) moves a left share's charges only when another owner grants or publishes it, and dropped the first fix's allowance. Its test makes only grants.

## Fix

The first fix's allowance is back, beside the takeover. Up to one quota of the capabilities of shares that a device has left is not held against those that it owns.

That let a publisher be [charged for twice its quota](publisher-charged-twice-its-quota.md), so format 9 dropped the allowance again. The publisher may revoke its own grants instead.

## Test

`a_publisher_that_still_pays_for_a_share_that_it_left_can_make_room` in `crates/ledger/tests/ledger/quotas.rs`.
