# A killed `get` keeps a wrong mode

Area: get. State: open.

## Found by

An independent tester of the clients and connectors, on release 0.8.

## How it shows

The owner takes a tool's executable bit away by mistake. `get --delete` is killed just after it has done the same. The owner puts the bit back. Each later `get --delete` takes the copy's mode for the user's own, and exits with 0.

## Cause

From reading release 0.8. `keep` in `crates/copies/src/destination.rs` changes the mode before `note_executable` records it. The next run takes it for the user's.

## Fix

None has been tried yet. The rule that a fix must keep:

> A killed `get` never takes its own change for the user's.

## Test

`scripts/known-bugs/readers/killed-get-keeps-a-wrong-mode.py` is expected to fail.
