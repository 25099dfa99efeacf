# The reads that sat out an outage waited for one more tick

Area: reading. State: fixed.

## Found by

A trace of each request in `late-reads-after-a-cut`.

## How it showed

A reader's first read was served 20 to 30 ms after the cut healed. Its thousand waiting reads were sent only 30 to 50 ms after that.

## Cause

[The bound on reviews](busy-dispatcher-starves-other-jobs.md), which is new since 0.6. The outage's refusals had used up that tick's reviews, so the good news waited for the next tick.

## Fix

The first read that is served after 50 ms with none renews the bound. That can happen once a tick at most.
Six of eight runs then had no late read, and the others had 9 and 77 of 19,100. Three runs before had 5, 22 and 81; the first two were of a debug build. [The backlog's own time](late-reads.md) remains.

## Test

The scheduler's stories: `the_reads_that_sat_out_an_outage_follow_the_first_that_is_served_at_once`. It failed without the fix.
