# `--reads` of a write capability gives writes

Area: access. State: fixed.

## Found by

Independent testers of the core and of writes.

## How it showed

`delegate --reads 10` of a write capability exited with 0, and the child could replace a plate. `top-up --reads 500` said "added 500 reads", and added writes. `top-up --writes` added reads to a reader. Python's `reads=` went the same way.

## Cause

Both options became one number. Only `delegate --writes` looked at the capability's kind.

## Fix

`delegate` and `top-up` pass one check, which compares the option with the capability's kind. `--passes` and `--dry-run` count as reads. A capability never changes its kind, so the check cannot race with the command.
I first had every command ask the grantors for the kind. That gave the commonest, `delegate --reads`, another round trip, and three fault tests then failed before they had sent anything. It now has a command of its own, which the ledger checks.
The Rust client's `delegate` and `top_up` still count units of whichever kind the capability has.

## Test

`tests/cli/receipts/kinds.rs`, for both kinds, each command, and a device and a team as holder.
