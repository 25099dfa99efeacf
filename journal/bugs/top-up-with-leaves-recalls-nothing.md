# Top up with leaves recalls nothing

Area: counts. State: fixed.

## Found by

An independent tester of counts and revocation.

## How it showed

`top-up --reads 880 --leaves 1` exits 5 while the units rest at a healthy peer. Without `--leaves` it works.

## Cause

`allocator/src/commands.rs`, `drawn_by`, lacks `Command::AddLeaves`.

## Fix

[One rule](../units-that-may-return.md) says which units may yet come back to a count, and which commands need them.

## Test

`every_command_that_sets_units_aside_waits_for_them_wherever_they_rest`, in the ledger's `returning.rs`.
