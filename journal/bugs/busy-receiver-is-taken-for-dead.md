# Busy receiver is taken for dead

Area: writes. State: open.

## Found by

An independent tester of heavy loads.

## How it showed

The receiver's syncs take 200 ms, and 150 jobs deliver. Later jobs exit 6 after 18 s: "no receiver answers; ask an owner to run `countdown serve`". It is up, and delivers all the while. Overload must only be slow.

## Cause

`receiver/src/lib.rs`, `gate`, queues twice behind every sync for the 64 threads of `disk::wait_for`. Heartbeats begin only after it, and `conversation::open` gives up after 8 s. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/stress/busy-receiver-is-taken-for-dead.py` shows it.
