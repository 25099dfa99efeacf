# Clean stop in an outage forfeits

Area: counts. State: open.

## Found by

An independent tester of the core.

## How it showed

A site is shut down with SIGTERM, the grantors first. After 30 reads of 100, only 35 to 41 are left.

## Cause

The peer's last totals do not outlast it. `ledger/src/runs.rs`, `start_run`, forfeits them as after a kill. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/grantors/clean-stop-in-an-outage-forfeits.py` shows it.
