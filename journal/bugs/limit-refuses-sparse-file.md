# Limit refuses sparse file

Area: mirrors. State: open.

## Found by

An independent tester of mirrors and the operator's tools.

## How it showed

A copy that takes 53 KB is refused under a limit of 50 MiB.

## Cause

`allowance.rs`, `require_to_fetch`, counts holes. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/mirrors/limit-refuses-sparse-file.py` shows it.
