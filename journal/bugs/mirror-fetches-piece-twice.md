# An on-demand mirror fetches a piece twice when another mirror asks at the same moment

Area: on-demand. State: fixed.

It cost bytes and time, and no right answer.

## Found by

A test of real processes that was moved to the simulation. There it failed with no fault and no load.

## How it showed

Twelve readers read 12 MiB through three on-demand mirrors. The publisher sent 17 MiB, all to one mirror.

## Cause

Another mirror's read may join only a fetch that goes straight to the publisher, or two mirrors could wait for each other. A fetch was known to be such a one only once it had its route.
A read that came before then began a second fetch.

## Fix

That read waits for the route, and then decides. Routes come from the grantors, so the wait makes no cycle. See [the two starved tests](../starved-mirror-tests.md).

## Test

`a_file_that_only_the_publisher_has_passes_through_one_of_many_mirrors` in `testing/sim/src/publishers.rs`.
