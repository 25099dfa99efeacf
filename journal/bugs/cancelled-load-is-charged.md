# Reads that gave up on a hung disk were charged

Area: serving. State: fixed.

## Found by

A trial of the known limit on reads that wait for a slow disk.

## How it showed

A mirror's disk hung for 14 s under 150 reads. The 48 that had units there moved to the publisher, or failed once that was stopped. The mirror spent their units when the disk came back. Over three such bursts, 396 units were spent for 300 reads.

## Cause

A cancellation reached only reads that had no unit yet.

## Fix

A read that is cancelled while it waits for the disk is refused when the disk returns, and its unit goes back. It keeps the unit until then, which bounds the reads that one leaf can pile on a disk.

## Test

`a_read_that_is_cancelled_while_it_waits_for_a_disk_costs_nothing` in `tests/cli/on_demand/faults.rs`.
