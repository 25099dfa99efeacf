# Empty folder is refused beside anothers file

Area: writes. State: fixed.

## Found by

An independent tester of the fixes to deliveries. Those fixes brought it.

## How it showed

Two jobs deliver in one batch. One has `logs/a`, and the other an empty `logs`. The second exits 2: "taken by a folder that is not shared".

## Cause

`delivery.rs`, `deliver` asks the share about a folder `InUse` before its batch is published. This comes from reading the code.

## Fix

The share is asked only after the batch is published. If it still lacks the folder, and another delivery made that, the writer is told to try again. Only a folder of the owner's is called taken.

## Test

`tests/cli/writes/hostile.rs`, `an_empty_folder_is_confirmed_beside_a_file_that_is_put_in_it_at_the_same_time`.
