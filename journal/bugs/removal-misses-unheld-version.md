# Removal misses unheld version

Area: mirrors. State: open.

## Found by

An independent tester of mirrors and the operator's tools.

## How it showed

A server is lost with an unmirrored file, after a job has published with `--path`. The receipt is silent, `grant` exits 0, and `get` exits 6.

## Cause

`ledger/src/held.rs`, `is_held`, and `mirror/src/upkeep.rs`, `require_not_lost`, take an appointment for a copy. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/mirrors/removal-misses-unheld-version.py` shows it.
