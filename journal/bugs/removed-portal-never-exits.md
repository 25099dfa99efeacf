# Removed portal never exits

Area: people. State: open.

## Found by

An independent tester of the operator's tools.

## How it showed

A removed device's portal keeps running, and refuses every link. Its unit expects exit 4.

## Cause

`src/commands/portal.rs` does not watch for its removal. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/operator/removed-portal-never-exits.py` shows it.
