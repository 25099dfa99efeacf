# Delivered row for unsent bytes

Area: people. State: open.

## Found by

An independent tester of teams and links.

## How it showed

A viewer reads a file's first bytes, hangs up, and reads the last 22. The audit says `delivered`. Part of the file never left the portal.

## Cause

`portal/deliveries/sums.rs` `end` counts all that a cut-off reply had queued. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/people/delivered-row-for-unsent-bytes.py` shows it.
