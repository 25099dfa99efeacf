# Top up with leaves recalls nothing

Area: counts. State: open.

## Found by

An independent tester of counts and revocation.

## How it showed

`top-up --reads 880 --leaves 1` exits 5 while the units rest at a healthy peer. Without `--leaves` it works.

## Cause

`allocator/src/commands.rs`, `drawn_by`, lacks `Command::AddLeaves`. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/counts/top-up-with-leaves-recalls-nothing.py` shows it.
