# `shares` left out mirrors with large scopes

Area: access. State: fixed.

## Found by

An independent tester of stress and scale.

## How it showed

Of six mirrors with 4,096 paths each, `shares` counted and listed four.

## Cause

A share's row has room for one page of appointments, and did not say when it was cut.

## Fix

The row has the true count, and the command asks for the whole list when that is larger.

## Test

`a_share_counts_the_mirrors_that_its_row_has_no_room_for` in `crates/ledger/tests/ledger/endings/reports.rs`.
