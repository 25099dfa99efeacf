# A full quota of capabilities stopped all of a publisher's mirrors

Area: access. State: fixed.

## Found by

An independent tester of size and time.

## How it showed

A holder's delegations under one share filled the publisher's quota. New work in another share then had one copy until somebody revoked.

## Cause

A mirror's grant to itself drew on the same quota.

## Fix

Such a grant may pass the quota. It is still bounded: by 64 for each mirror and share, and by 65,536 past the publisher's quota or the usual one.

## Test

`a_full_quota_stops_grants_and_not_copies` in `crates/ledger/tests/ledger/held.rs`.

## Limits

The leaves of on-demand mirrors still draw on the quota, as their number grows with the square of the peers. Readers then go to a full copy.
