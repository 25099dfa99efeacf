# Sixteen abandoned misses shut a capability out of a mirror

## Found by

An independent tester of storms.

## How it showed

A job was killed while 16 of its reads waited for a fetch. From then on the on-demand mirror fetched nothing for that capability: each miss waited 0.5 s and was refused. With no other peer in reach, the read failed.

## Cause

Only a read that this mirror served made up for a fetch. With 16 owed, no miss could be served, so only a hit could end that.

## Fix

While no fetch for the leaf is under way, one is forgiven each second, and a miss waits for that. It is no longer refused.

This changes the bound: a holder that asks and hangs up can cause 16 unpaid fetches, and then one a second. It could already get 16 more with each leaf that it delegated.

## Test

`tests/cli/on_demand/faults.rs`, `a_holder_that_asks_and_hangs_up_causes_at_most_16_fetches_and_one_a_second`.

## Tried and dropped

These were thought through and not built. Each would have kept the old bound.

Charging a unit for an abandoned miss at the next one. A read that moved to a full copy, and paid there, looks the same, and would be charged twice.

Forgiving when the leaf pays elsewhere. A reader that can reach only this mirror never does.
