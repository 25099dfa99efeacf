# `show` lags behind the fetches at a source with many mirrors

Area: serving. State: open.

## Found by

What the commit "Report mirrors' fetches each second at a source that has few" left.

## How it showed

Over 32 mirrors fetch from one source. Their fetches appear as served only when a line runs low, or up to 10 s after its last fetch. Until then those units count as outstanding, so no count or receipt is wrong. Readers' own reads are not affected.

## Cause

Such a line does not report each second.

## Why it stays

A figure that is a second old takes a report each second for each pair of mirror and source. In a fleet of 1,000 peers that is hundreds for each source, and most of the leader's work. The present 32 are the likely cause of [a rise in refills](../what-trust-cost.md). Spreading 32 reports a second over all of a source's lines would load the leader and still lag. A fix is possible, if `show` asked every source for its totals, but `show` would then wait for the slowest peer. It was not built.

## Test

`nor_does_it_lack_a_fetch_at_a_source_with_many_mirrors` in `crates/budget/tests/stories/resting.rs` is expected to fail.
