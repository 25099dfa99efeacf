# A full quota stops a revocation by a link

Area: access. State: fixed.

## Found by

An independent tester of the core.

## How it showed

The publisher's quota was full. An administrator's `revoke --share --path LINK` exited with 6, and the grant of the link's target read on.

## Cause

Looking up the link takes a capability, which counted against the publisher's quota.

## Fix

No quota refuses a look-up while its device has fewer than 64 open. That still bounds the ledger, and nobody else can use up that room.

## Test

`a_full_quota_stops_no_revocation_by_a_link`, in `tests/cli/receipts/paths.rs`.
