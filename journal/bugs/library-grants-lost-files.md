# `Client::grant` grants files that no peer holds

Area: access. State: open.

## Found by

The fixer of [another bug](confirmed-frames-cannot-be-granted.md).

## How it showed

A job publishes one shot, and the only mirror of the rest is dismissed. The `grant` command refuses a path of that rest with exit 6, but `Client::grant` issues the capability.

## Cause

The ledger sees no files, so the command [asks the peers first](confirmed-frames-cannot-be-granted.md). That check is in the mirror's crate, above the client.

## Fix

None. Moving the check into `Client::grant` was weighed and not built. It adds a query before every grant, also in the simulation and the timing tests, and there was no time left to rerun those. A program can call `countdown_mirror::require_not_lost` first, as the method's comment now says.

## Test

`the_library_grants_no_file_that_the_command_refuses_as_lost` in `tests/cli/mirror_upkeep/limits.rs` is expected to fail.
