# Unconfirmed loan is called live

Area: access. State: open.

## Found by

An independent tester of the fixes to access. Those fixes brought it.

## How it showed

After a killed or slow `grant`, `show` and `access` call the loan `live`. A read exits 6 after 1.5 s with "units are held by peers that do not answer ()", and advises a renewal or top-up. Every run.

## Cause

`allocator/src/grants.rs` parks the line as `Awaited::Window`, and the views have no state for an unconfirmed loan. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/counts/unconfirmed-loan-is-called-live.py` shows it.
