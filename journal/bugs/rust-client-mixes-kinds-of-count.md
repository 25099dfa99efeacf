# The Rust client gave writes where it was asked for reads

Area: access. State: fixed.

## Found by

A reading of the code, after the command line's case was fixed.

## How it showed

`Client::delegate` and `top_up` take a number of reads. Under a write capability they gave as many writes.

## Cause

Only the command line checked the kind.

## Fix

Each of the client's delegations and top-ups names its kind, and the ledger refuses the other. Writes have `delegate_writes` and `top_up_writes`.

## Test

`the_rust_client_gives_no_writes_for_reads_and_no_reads_for_writes`, in `tests/cli/receipts/kinds.rs`.
