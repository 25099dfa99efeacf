# Scattered download has no row

Area: people. State: fixed.

## Found by

An independent tester of teams and links.

## How it showed

A file that is fetched whole in 1,280 shuffled ranges gets no row.

## Cause

`Ranges::add` forgets all but 256.

## Fix

The bound is now about half a million separate parts, for all files together. Past that, the file that was least lately sent is forgotten.

## Test

`tests/cli/portal/deliveries.rs`, `downloads_in_parts_get_a_row_each_however_their_parts_are_ordered`.
