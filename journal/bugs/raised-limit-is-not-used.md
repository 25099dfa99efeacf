# A raised limit was not used for a copy that two owners had asked for

Area: mirrors. State: fixed.

## Found by

An independent tester of the fixes to access and mirrors.

## How it showed

The copy stayed charged to the first owner after the second's limit was raised, so `share --wait` failed. The manual says that the highest limit counts.

## Cause

The limits were compared only when an appointment was repeated.

## Fix

They are also compared whenever the appointment is read.

## Test

`a_limit_that_is_raised_later_counts_for_a_copy_that_two_owners_asked_for` in `tests/cli/mirror_upkeep/limits.rs`.
