# `--reads` of a write capability gives writes

Area: access. State: fixed.

## Found by

Independent testers of the core and of writes.

## How it showed

`delegate --reads 10` of a write capability exited with 0, and the child could replace a plate. `top-up --reads 500` said "added 500 reads", and added writes. `top-up --writes` added reads to a reader. Python's `reads=` went the same way.

## Cause

Both options became one number. Only `delegate --writes` looked at the capability's kind.

## Fix

`delegate` and `top-up` pass one check, which compares the option with the capability's terms. `--passes` and `--dry-run` count as reads. A capability never changes its kind, so the check cannot race with the command, and the log's stored commands stay as they are. It costs one question to the grantors.
The Rust client's counts are still plain units of whichever kind the capability has.

## Test

`tests/cli/receipts/kinds.rs`, for both kinds, each command, and a device and a team as holder.
