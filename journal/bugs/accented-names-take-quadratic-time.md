# Accented names take quadratic time

Area: writes. State: fixed.

## Found by

An independent tester of heavy loads.

## How it showed

Each new name that is not ASCII reads its whole folder twice. 6,000 frames named `scène` take the receiver 58 s of processor time, and 6 s as `scene`. 1,000 beside 30,000 take 60 s, and another job's one frame waits 10 s.

## Cause

`receiver/src/spot.rs`, `look_up`, searches for another Unicode form. This comes from reading the code.

## Fix

A folder is listed once for each new connection and each batch, and only its names in other Unicode forms are kept. See [What a delivery may cost](../what-a-delivery-may-cost.md).

## Test

`tests/cli/writes/load.rs`, `new_names_with_accents_do_not_each_list_their_folder`.
