# A path of just 4,096 bytes was refused for a conflict

Area: writes. State: fixed.

## Found by

A lead of an independent tester under load.

## How it showed

`put` exited 2, and blamed a file in the share that the receiver's folder lacked.

## Cause

A share's path may have 4,096 bytes, and Linux opens at most 4,095. That comes from reading the limits, and was not traced.

## Fix

`put` refuses that length before it sends anything, and says why.

## Test

`the_longest_path_is_delivered_and_a_longer_one_is_called_too_long` in `tests/cli/writes/mod.rs`.
