# Deep put takes quadratic time

Area: writes. State: fixed.

## Found by

An independent tester of heavy loads.

## How it showed

One file below 2,000 new folders takes the receiver 15 s of processor time. As many folders in short chains take 2 s. The path is within the limit.

## Cause

`receiver/src/delivery.rs`, `take_name`, walks down from the top again for each folder. This comes from reading the code.

## Fix

Each new folder is made from the descriptor of the last. Only the file's own name is judged from the top again. Taking new folders back had the same cost, and now climbs from the deepest. See [What a delivery may cost](../what-a-delivery-may-cost.md).

## Test

`tests/cli/writes/load.rs`, `a_deep_path_is_not_walked_from_the_top_for_each_folder_that_is_made`.
