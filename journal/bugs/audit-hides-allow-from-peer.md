# A peer's own trail lacked what an administrator allowed on it

Area: access. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

The peer's trail ended with a denial, while the owner was allowed.

## Cause

Who may see a row was decided without the row's peer.

## Fix

The peer that a row of consent is about may see it.

## Test

`a_peer_sees_what_an_administrator_allowed_on_it` in `crates/ledger/tests/ledger/endings/reports.rs`.
