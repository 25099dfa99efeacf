# A receiver's restart fails `put --wait`

Area: writes. State: fixed.

## How it showed

`put` tried again after a lost connection only while it had files to send. If it was waiting for the mirrors, it exited with 6.

## Fix

It connects again, repeats one file for one unit, and waits on. A receiver answers a wait only on a connection that has delivered, which keeps a writer from making it work for nothing.
The repeat is conditional on the file's own hash, so it cannot replace a later delivery. If the count has no unit left, or the receiver stays away, the exit code is still 6.

## Test

`a_wait_for_mirrors_outlasts_a_restart_of_the_receiver` in `tests/cli/writes/faults.rs`.
