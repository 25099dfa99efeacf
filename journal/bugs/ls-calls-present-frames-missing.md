# Ls calls present frames missing

Area: command. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

A stray `plate.1.exr` lies beside frames 0990-1010. `ls --fold` ends the shot at 999, and prints "missing 2-999" for the rest.

## Cause

`src/sequences.rs`, `fold` gives every number with no leading zero to the narrowest width.

## Fix

Such a number goes to the width whose frames have come nearest to it.

## Test

`src/sequences.rs`, `a_stray_name_of_another_width_takes_no_frame_from_a_sequence`.
