# Lost node blocks its retry

Area: publishing. State: fixed.

## Found by

An independent tester of writes.

## How it showed

A node falls silent amid a file. The repeat exits 6 after 9 s, and does not resume.

## Cause

`Delivery::begin`: the silent connection holds the staged file for 60 s. This comes from reading the code.

## Fix

A connection that is silent for 2 s closes and unlocks its partial files. Whoever sends the next piece first goes on with the file. See [What a delivery may cost](../what-a-delivery-may-cost.md).

## Test

`tests/cli/writes/hostile.rs`, `a_repeat_goes_on_with_the_file_of_a_silent_node_which_may_itself_go_on_if_it_is_first`.
