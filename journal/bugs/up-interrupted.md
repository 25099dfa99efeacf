# An interrupted first `up` left a folder that never opened

Area: command. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

The second `up` failed with "a device is named `peer-1`".

## Cause

`group.json` was taken as the sign of all steps, but was written between two of them.

## Fix

It is written last, and a home without it first asks the group whether it has joined.

## Test

`up_finishes_admitting_a_device_that_joined_just_before_an_interruption` in `tests/cli/operating.rs`.
