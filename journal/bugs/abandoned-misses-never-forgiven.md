# Sixteen abandoned misses shut a capability out of a mirror

Area: on-demand. State: fixed.

## Found by

An independent tester of storms.

## How it showed

A job was killed while 16 of its reads waited for a fetch. From then on the on-demand mirror fetched nothing for that capability: each miss waited 0.5 s and was refused. With no other peer in reach, the read failed.

## Cause

Only a read that this mirror served made up for a fetch. With 16 owed, no miss could be served, so only a hit could end that.

## Fix

A miss that finds its leaf at the limit gives its unit for one that was given up, and goes on. So the bound of 16 holds, and no clock takes part: see [the rule](../paying-for-misses.md).

A read that is cancelled, or whose connection ends, also stops waiting for its turn to fetch. It used to cause a fetch for nobody.

## Cost

Beyond the first eight, a miss that was given up can cost its unit later.

## Test

`a_holder_that_asks_and_hangs_up_causes_at_most_16_fetches` in `tests/cli/on_demand/faults.rs` has release 0.4's bound, and then needs the next miss to be served at once.
The tests in `crates/on-demand/src/readers.rs` have both sides of the charge.

## Tried and dropped

Forgiving one fetch for each idle second. That weakened the promise, since a patient holder could flush a cache for nothing. Under the old test it let 39 pieces in for 19 reads.
