# An administrator that removed itself got exit 4 and half a receipt

Area: access. State: fixed.

## Found by

An independent tester of the core.

## How it showed

The removal took effect, and the command said "denied".

## Cause

It asked its further questions, and would have waited, as a removed device.

## Fix

It is refused before any change, and another administrator is named. A removed device could not end the next slice of its roles either.

## Test

`a_reused_name_makes_nobody_an_appointee_and_no_device_removes_itself` in `crates/ledger/tests/ledger/endings/roles.rs`.
