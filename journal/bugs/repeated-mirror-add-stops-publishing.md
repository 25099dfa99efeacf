# Repeated mirror add stops publishing

Area: mirrors. State: open.

## Found by

An independent tester of mirrors and the operator's tools.

## How it showed

An owner with a small limit repeats another's `mirror add`. The copy is charged to it, and the first owner's `share` exits 6.

## Cause

`ledger/src/mirrors.rs`, `appoint`, replaces the sponsor at a repeat too. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/mirrors/repeated-mirror-add-stops-publishing.py` shows it.
