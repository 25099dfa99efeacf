# A receiver in `/media` refused the path `media/day1`

Area: writes. State: fixed.

## Found by

An independent tester of the fixes to deliveries. No release had it.

## How it showed

`put` exited 2.

## Cause

The guard against paths on the receiver's disk took one equal name for such a slip.

## Fix

It needs two or more.

## Test

`only_several_names_make_a_path_on_disk` in `crates/receiver/src/delivery.rs`.
