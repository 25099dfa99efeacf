# `mirror verify` fails for a sound mirror while owners take turns

Area: mirrors. State: fixed.

## Found by

An independent tester of the limits.

## How it shows

With a receiver and a second owner's watch, `mirror verify` failed 9 or 10 times of 10, mostly with "is no longer a mirror".

## Cause

It waited for each earlier publisher that answered, and that device stops being a mirror when it publishes again.

## Fix

Such a device is still asked to verify, but its failure is a note. Only appointed mirrors decide the exit code.

## Test

`verify_goes_on_without_an_earlier_publisher_that_cannot_become_whole` in `tests/cli/pruning/confirmed_copies.rs`.
