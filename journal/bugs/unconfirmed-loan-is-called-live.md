# Unconfirmed loan is called live

Area: access. State: fixed.

## Found by

An independent tester of the fixes to access. Those fixes brought it.

## How it showed

After a killed or slow `grant`, `show` and `access` call the loan `live`. A read exits 6 after 1.5 s with "units are held by peers that do not answer ()", and advises a renewal or top-up. Every run.

## Cause

`allocator/src/grants.rs` parks the line as `Awaited::Window`, and the views have no state for an unconfirmed loan.

## Fix

The views have the state `unconfirmed`, and there is a refusal of that name. A read or a `put` that got no unit asks the group why, and then says that the issuing command has not finished.

## Test

`assert_loan_gives_nothing`, in `tests/cli/receipts/requests.rs`.
