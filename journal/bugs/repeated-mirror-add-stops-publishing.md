# Repeated mirror add stops publishing

Area: mirrors. State: fixed.

## Found by

An independent tester of mirrors and the operator's tools.

## How it showed

An owner with a small limit repeats another's `mirror add`. The copy is charged to it, and the first owner's `share` exits 6.

## Cause

`appoint` made the caller the copy's sponsor at a repeat too.

## Fix

A repeat moves the charge only to an owner with no limit or a higher one, or away from a device that is no owner any more. Never moving it was rejected: a repeat is how an owner with more room takes a copy over. Logs of format 7 replay as before.

## Test

`a_repeated_add_charges_the_copy_to_the_owner_with_more_room` in `tests/cli/mirror_upkeep/limits.rs`.
