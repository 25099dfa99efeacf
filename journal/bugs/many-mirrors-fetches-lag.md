# `show` lags behind the fetches at a source with many mirrors

Area: serving. State: open.

## Found by

What the commit "Report mirrors' fetches each second at a source that has few" left.

## How it showed

Over 32 mirrors fetch from one source. Their fetches appear as served only when a line runs low, or up to 10 s after its last fetch. Until then those units count as outstanding, so no count or receipt is wrong. Readers' own reads are not affected.

## Cause

Such a line does not report each second.

## Why it stays

A figure that is a second old takes a report each second for each pair of mirror and source. In a fleet of 1,000 peers that is hundreds for each source, and most of the leader's work. The present 32 are the likely cause of [a rise in refills](../what-trust-cost.md). Spreading 32 reports a second over all of a source's lines would load the leader and still lag. A fix is possible, if `show` asked every source for its totals. That was not built.

## A failed attempt

"Try timing a source's reports by the mirrors that have just fetched" counted only the lines with an unreported fetch against the 32. It passed the expected failure. A source of 100 mirrors then sent these reports in 30 s, on the budget's paused clock:

| Fetches a second | Fetches | Reports now | With the attempt |
|---|---|---|---|
| 2 | 60 | 40 | 58 |
| 10 | 300 | 0 | 290 |
| 25 | 750 | 0 | 724 |
| 100 | 3,000 | 70 | 70 |

So at middling rates each fetch costs the leader a report, which 1,000 such sources would make 24,000 a second. At 100 fetches a second the lag is back. It was reverted. The third column also shows that the lag has no bound in time while a mirror goes on fetching.

The better way is still for `show` to ask. A leaf for fetching has only one source, so `show` would wait for one peer and not for the slowest, as we had thought. It needs a new message to that peer's budget.

## Test

`nor_does_it_lack_a_fetch_at_a_source_with_many_mirrors` in `crates/budget/tests/stories/resting.rs` is expected to fail.
