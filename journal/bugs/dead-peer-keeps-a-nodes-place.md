# Dead peer keeps a nodes place

Area: people. State: open.

## Found by

An independent tester of teams and links.

## How it showed

A full fleet has the guide's `--leaves 1`, and one mirror dies. A node that takes a leaver's place exits 6, though other peers serve.

## Cause

`ledger/teams.rs` `draw` wants a whole free window. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/people/dead-peer-keeps-a-nodes-place.py` shows it.
