# `Client::grant` grants files that no peer holds

Area: access. State: fixed.

## Found by

The fixer of [another bug](confirmed-frames-cannot-be-granted.md).

## How it showed

A job publishes one shot, and the only mirror of the rest is dismissed. The `grant` command refuses a path of that rest with exit 6, but `Client::grant` issues the capability.

## Cause

The ledger sees no files, so the command [asks the peers first](confirmed-frames-cannot-be-granted.md). That check is in the mirror's crate, above the client.

## Fix

The check moved into the client, and every grant of reads makes it.

Letting the ledger say when to doubt was weighed, and not built. It takes a new command that is refused in doubt. A share that jobs publish in parts is always in doubt, so there each grant would cost one more commit, where the check costs one query.

## Cost

One query with each grant of the library. It first went before the grant, which made three round trips of two. It now runs beside the grant, which is confirmed only if the check passes. So a refused grant leaves two rows in the audit trail, though nobody could use it.

## Test

`the_library_grants_no_file_that_the_command_refuses_as_lost` in `tests/cli/mirror_upkeep/limits.rs`.
