# Cancelled reads filled a connection

Area: serving. State: fixed.

## Found by

A lead from reading, then shown on the real programs.

## How it showed

While reads waited for units, a holder cancelled 1,024 of them. Its next read was refused, as the connection had "1024 reads in flight", though all had been answered.

## Cause

A cancelled read stayed in its line's queue, and kept its slot until a unit or a refusal came for it.

## Fix

Cancelling takes it out of that queue, or ends its wait for a fetch.

## Test

`cancelled_reads_leave_their_places_on_the_connection_to_others` in `tests/cli/on_demand/faults.rs`.
