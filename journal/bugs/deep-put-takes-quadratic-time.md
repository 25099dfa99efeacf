# Deep put takes quadratic time

Area: writes. State: open.

## Found by

An independent tester of heavy loads.

## How it showed

One file below 2,000 new folders takes the receiver 15 s of processor time. As many folders in short chains take 2 s. The path is within the limit.

## Cause

`receiver/src/delivery.rs`, `take_name`, walks down from the top again for each folder. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/stress/deep-put-takes-quadratic-time.py` shows it.
