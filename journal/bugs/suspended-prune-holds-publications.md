# A suspended prune holds publications

Area: writes. State: fixed.

## Found by

A reading of the code, after the other locks of a publication had become turns.

## How it showed

`put` and `share` waited without end behind a suspended `prune` in that home.

## Cause

The lock against pruning was a plain `flock`.

## Fix

It is a turn like the others. Behind a busy `prune` they wait, and behind a suspended one they exit 6 after 30 s. So does a `prune` behind a suspended `share`. They cannot go ahead, as the `prune` would delete their version when it woke.

## Test

`tests/cli/writes/turns.rs`, `behind_a_suspended_command_put_and_share_exit_6_and_the_confirmed_take_stays` has this lock too.
