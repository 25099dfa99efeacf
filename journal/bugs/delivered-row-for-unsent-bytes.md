# Delivered row for unsent bytes

Area: people. State: fixed.

## Found by

An independent tester of teams and links.

## How it showed

A viewer reads a file's first bytes, hangs up, and reads the last 22. The audit says `delivered`. Part of the file never left the portal.

## Cause

`portal/deliveries/sums.rs` `end` counts all that a cut-off reply had queued.

## Fix

A reply counts only [what has left](../what-was-delivered.md) the machine.

## Test

`tests/cli/portal/deliveries.rs`, `bytes_that_were_still_queued_at_a_hang_up_count_for_no_delivery`.
