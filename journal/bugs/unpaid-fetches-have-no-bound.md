# A holder can make a mirror fetch without paying, for as long as it likes

Area: access. State: open.

## Found by

[The design of unpaid pieces](../unpaid-pieces.md), which lists it as a cost.

## How it showed

A holder asks an on-demand mirror for one file after another, and hangs up each time. The mirror fetches them, and no unit is spent. The holder gets no byte, and no paid piece is evicted. Release 0.5 promised at most 16 such fetches.

## Cause

The mirror fetches before it spends the unit.

## Fix

None within the promises. Past any bound, the mirror must either charge for a failed request or refuse an entitled read. A job that is killed many times looks just like such a holder, and no bound may be lifted by a clock.
Release 0.5 charged, and [that broke the first promise](abandoned-miss-costs-a-unit.md) and [was dodged with new leaves](new-leaves-flush-a-cache.md). Nothing new was built. Revoking the capability ends the fetching.

## Test

`a_holder_that_asks_and_hangs_up_causes_at_most_16_unpaid_fetches` in `tests/cli/on_demand/faults.rs` is expected to fail.
