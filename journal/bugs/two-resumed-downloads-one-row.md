# Two resumed downloads one row

Area: people. State: fixed.

## Found by

An independent tester of teams and links.

## How it showed

Two viewers resume at the same time, and get one row. The spare half counts toward a later one.

## Cause

`Sums::end` keeps a set of ranges, and empties it.

## Fix

The portal [counts how often each byte has left](../what-was-delivered.md), and a row takes away one copy.

## Test

`tests/cli/portal/deliveries.rs`, `downloads_in_parts_get_a_row_each_however_their_parts_are_ordered`. A random history in `sums.rs` checks the rule.
