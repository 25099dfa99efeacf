# `show` lags behind the fetches at a source with many mirrors

Area: serving. State: fixed.

## Found by

What the commit "Report mirrors' fetches each second at a source that has few" left.

## How it showed

Over 32 mirrors fetch from one source. Their fetches appear as served only when a line runs low, or up to 10 s after its last fetch. Until then those units count as outstanding, so no count or receipt is wrong. Readers' own reads are not affected.

## Cause

Such a line does not report each second.

## Why not each second

A figure that is a second old takes a report each second for each pair of mirror and source. In a fleet of 1,000 peers that is hundreds for each source, and most of the leader's work. The present 32 are the likely cause of [a rise in refills](../what-trust-cost.md). Spreading 32 reports a second over all of a source's lines would load the leader and still lag.

## A failed attempt

"Try timing a source's reports by the mirrors that have just fetched" counted only the lines with an unreported fetch against the 32. It passed the expected failure. A source of 100 mirrors then sent these reports in 30 s, on the budget's paused clock:

| Fetches a second | Fetches | Reports now | With the attempt |
|---|---|---|---|
| 2 | 60 | 40 | 58 |
| 10 | 300 | 0 | 290 |
| 25 | 750 | 0 | 724 |
| 100 | 3,000 | 70 | 70 |

So at middling rates each fetch costs the leader a report, which 1,000 such sources would make 24,000 a second. At 100 fetches a second the lag is back. It was reverted. The third column also shows that the lag has no bound in time while a mirror goes on fetching.

## Fix

`show` and `tree` ask. A leaf for fetching has one source, and the grantors' answer names it. That peer reports the line at once, and answers when the report is committed. The command then reads the ledger again.

A line with nothing new sends no report, so asking again and again costs the leader at most one report for each fetch. Nothing changes while nobody asks, and no other leaf is asked about. A source that is silent for a second is named in a note, and the figures are then the ledger's.

On real processes, with 34 leaves at one source, `show` gave 0 served 1.5 s after each of three reads. It now gives 6, and takes 25 to 28 ms where it took 17 to 19. With the source paused it ends in 1.03 s.

Adding the source's own totals to the ledger's figures would have saved the commit. But the two are read at different moments, so a report in between would count twice. And a crash would turn reads that had been shown as served into forfeited ones.

Sums over many capabilities, as in `usage`, ask nobody. They get such fetches with the line's next report.

## Test

`a_source_with_many_mirrors_reports_a_fetch_when_it_is_asked_and_only_once` in `crates/budget/tests/stories/resting.rs` replaces the expected failure. `show_has_the_source_report_a_mirrors_fetches_and_names_one_that_does_not_answer` in `tests/cli/on_demand/commands.rs` runs on processes.
