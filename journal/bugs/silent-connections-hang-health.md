# Silent connections hang health

Area: command. State: open.

## Found by

An independent tester of the operator's tools.

## How it showed

Beside 40 silent connections, a sound grantor's `/health` gives no answer in 15 s.

## Cause

`src/metrics.rs`, `answer`, takes 16 connections, for 10 s each. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/operator/silent-connections-hang-health.py` shows it.
