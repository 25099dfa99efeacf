# Busy receiver is taken for dead

Area: writes. State: fixed.

## Found by

An independent tester of heavy loads.

## How it showed

The receiver's syncs take 200 ms, and 150 jobs deliver. Later jobs exit 6 after 18 s: "no receiver answers; ask an owner to run `countdown serve`". It is up, and delivers all the while. Overload must only be slow.

## Cause

`receiver/src/lib.rs`, `gate`, queues twice behind every sync for the 64 threads of `disk::wait_for`. Heartbeats begin only after it, and `conversation::open` gives up after 8 s. This comes from reading the code.

## Fix

The receiver greets a writer at once, and its heartbeats begin then. A refusal of the gate answers each request. Syncs take at most 48 of the 64 disk threads. See [What a delivery may cost](../what-a-delivery-may-cost.md).

## Test

`tests/cli/writes/load.rs`, `a_receiver_that_takes_long_to_admit_a_writer_is_not_taken_for_dead`.
